# D52. The copy of a tab took over its seat

**State:** fixed. **Found by:** a tester.

## How it showed
A racing tab was duplicated, and both players of a duel ended with no result.

## Cause
A copy has the session storage too, and a tab that found its key there asked no other tab.

## Fix
It always asks. A tab answers in a lobby or a race, but not while it is leaving.

## Tests
`restored_tab` in `.ci/browsers`.

## Cost
A reload takes half a second longer.
