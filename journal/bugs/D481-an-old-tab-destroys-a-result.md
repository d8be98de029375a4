# D481. Going back to an old tab destroyed a kept result

**State:** fixed. **Found by:** a tester.

## How it showed
A player finished in a new tab, and later reloaded the one that had crashed. A minute on, the kept race read "No result", and its ranking and `result.json` were gone.

## Cause
The old tab rejoined, gave up, and wrote its record over the entry of that race and seat. We assumed that one tab writes each entry.

## Fix
As for [D261](D261-a-reload-changes-a-kept-race.md), an entry only ever gains. A tab that lacks the result also asks the shelf for it.

## Tests
`old_tabs`, in `.ci/browsers`.

## Cost
None.
