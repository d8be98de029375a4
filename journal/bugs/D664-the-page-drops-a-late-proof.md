# D664. The page saved no late proof

**State:** fixed. **Found by:** a review.

## How it showed
By reading: nothing in the page asked the node for it.

## Cause
The page has its own list of a race's papers, and the proof was added only to the native one.

## Fix
It is kept with the result, on the shelf too, and **Save proof** gives `proof.json`.

## Tests
`late_proof` in `.ci/browsers` puts one in the locker. No test has a rival cheat on a tab.

## Cost
None.
