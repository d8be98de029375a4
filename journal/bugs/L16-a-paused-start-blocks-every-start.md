# L16. A copy that was paused as it started kept every other from starting

**State:** fixed. **Found by:** a tester.

## How it showed
A copy was stopped in its first milliseconds. A second one on the same PostgreSQL printed nothing and answered nothing, for as long as the first was there.

Also, in 2 of 16 upgrades under load, the first new copy died of a deadlock with an old one.

## Cause
Every start takes the lock on the migrations, on a connection that had none of the time limits of the others. And a migration locked players before races.

## Fix
The server ends that connection once it has been idle for 10 s. The migration, which no release has, locks its tables in the order that running copies do.

## Tests
`paused_start` and `upgrade_beside_a_filing` in `tools/league/cases.py`.

## Cost
A copy that is paused for 10 s just then fails to start. It takes PostgreSQL 14 or later, since older servers have no such limit.

## What failed
Those limits are all the server's. A tester cut the server's power in a start, and the copy waited for good, with its port open: 7 of 7. Every 15 s a second connection now looks
for the first, and the start fails if that is gone: `power_cut_at_a_start`.
