# L262. The search did not find Émile by "émile"

**State:** fixed. **Found by:** a tester.

## How it showed
Nor Иван by "иван".

## Cause
Only ASCII was put in lower case.

## Fix
`Name::fold` folds every alphabet. The chore of [L225](L225-a-player-is-never-found-by-name.md) lists the old names anew.

## Tests
That of L225.

## Cost
None.
