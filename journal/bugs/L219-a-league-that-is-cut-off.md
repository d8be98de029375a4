# L219. A league that was cut off rated by a quitter's record

**State:** fixed. **Found by:** a tester.

## How it showed
Its proxy was dead for 100 s. Three finished and could not hand in, and the quitter had the win.

## Cause
A write to the database was taken to show that players could be heard.

## Fix
A copy notes that it is up only within 30 s of a request, other than for `/health` or `/metrics`. A longer quiet is an outage. What the log has fixed is now rated whoever is silent. [The decision](../hearings.md) has the options.

## Tests
`dead_proxy` in `tools/league/cases.py`, and `places_that_the_log_has_fixed_are_rated_whoever_is_silent` in `crates/league/tests/service/abandoned.rs`.

## Cost
A league with no visitors looks like one that is cut off. Its hearings wait for the next, and it rates no race by standings while a quorum is silent. A monitor that asks by the players' URL ends that.
