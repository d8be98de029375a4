# L29. A second restore during the recovery from a first could go unnoticed

**State:** fixed. **Found by:** a tester, by reading.

## How it showed
`join` hands lost races in again oldest first. If the league was restored once more meanwhile, and over 64 were still to go, the first ones stayed lost until the next start of `join`.

## Cause
It asks about all of its races only if one of the latest 64 is lost.

## Fix
It also asks about all of them after it has handed any in again (`online/src/league/outbox.rs`).

## Tests
`every_race_is_asked_about_again_once_lost_ones_have_been_dealt_with` in `crates/online/src/league/outbox/tests.rs`. It shows that rule, with no league. That crate's unit tests were not run by `cargo test --workspace`, and now are.

## Cost
After a restore, one more request for each 64 races of a player.
