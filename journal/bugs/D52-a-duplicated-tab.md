# D52. The copy of a tab took over its seat

**State:** fixed in part. **Found by:** a tester.

## How it showed
A racing tab was duplicated, and both players of a duel ended with no result.

## Cause
A copy has the session storage too, and a tab that found its key there asked no other tab.

## Fix
It always asks. A tab answers in a lobby or a race, but not while it is leaving.
By reading, one that does not answer within half a second, as when it is frozen, still loses its seat to the copy. No test shows that.

## Tests
`restored_tab` in `.ci/browsers`.

## Cost
A reload takes half a second longer.
