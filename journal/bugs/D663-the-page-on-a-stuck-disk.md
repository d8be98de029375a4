# D663. On a stuck disk the page never loaded, and never said that a result is not kept

**State:** fixed. **Found by:** a tester.

## How it showed
With every write to IndexedDB held, a guest stayed at "Loading…". If the disk stuck in a race, the result was not kept, and there was no warning.

## Cause
A database was taken either to answer or to fail. Only a tab that had its key already set a limit.

## Fix
A new tab waits for 10 s, which is as long as a seat is kept, and then takes a new key. Any request that is 3 s late shows the warning of one that has failed, until it is through (`screen.js`).

## Tests
`stuck_database` in `.ci/browsers`.

## Cost
None but the wait, which [R864](R864-a-tab-waits-for-its-disk.md) spares a tab that rejoins.
