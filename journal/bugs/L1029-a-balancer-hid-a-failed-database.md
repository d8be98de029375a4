# L1029. A balancer that heeds `/health` hid a failure of the database

**State:** fixed. **Found by:** a tester. It came of the fix of [L1020](L1020-a-chore-was-a-player.md).

## How it showed
Both copies lost PostgreSQL for 15 s, and the balancer dropped them and answered three finishers itself. No outage was noted, and the quitter's record rated the race.

## Cause
A failed `/health` was taken to turn no player away. That holds only while another copy serves.

## Fix
A copy that ends a gap in the notes of uptime notes an outage if a batch of its `/health` has failed in that gap. It has no race rated anew, since no hearing ends in a gap. A chore's failure still counts for nothing.

## What is left
If every copy fails `/health` and can still note its uptime, that is an outage only after 30 s, as L1020 says. So is a stall that the balancer gives up on before any batch fails.

## Tests
`a_failed_health_check_is_an_outage_only_in_a_gap` in `crates/league/src/uptime/tests.rs`.

## Cost
None.
