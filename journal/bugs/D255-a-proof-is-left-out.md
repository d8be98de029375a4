# D255. A proof of cheating was never handed in, or was left out of a fleet's record

**State:** fixed. **Found by:** a tester.

## How it showed
Of two cheaters, the one whose proof had moved to `earlier-N/` was not fined. `fleet run` and `fleet gather` copied no proof.

## Cause
Each program had its own list of a race's files.

## Fix
`RaceFile` is the one list. The client hands in every paper in the folder that names the race or verifies against its roster.

## Tests
`a_proof_that_a_later_one_has_moved_aside_is_handed_in_and_another_races_is_not` in `crates/league/tests/service/handing_in.rs`, and `gathering_takes_a_late_proof_and_keeps_what_was_in_its_way` in `crates/cli/tests/commands/papers.rs`.

## Cost
A record has one name for each seat's proof. `fleet run` keeps a second as `NAME.earlier-N`, and `fleet gather` takes that along: `gathering_takes_a_proof_that_a_later_one_has_moved_aside`.
