# W18. `replay` confirmed a win for a seat that had crashed at 1 s

**State:** fixed. **Found by:** a tester.

## How it showed
Two keys of three signed the record of a time-out anew, with the dead seat among its `finishers`, and put it first. `replay` confirmed that. It also took a finish with made-up standings.

## Cause
The ranking takes `finishers` from the log, and nothing held them against the game.

## Fix
`replay` and spectators work out each removed seat's entry by the voters' own rule (`protocol/result.rs::finisher`). A seat that had crossed the line has no window to be timed out by, and a finish has no standings.

## Tests
`a_replay_does_not_confirm_that_a_seat_which_crashed_had_crossed_the_line` and `a_replay_does_not_confirm_standings_in_a_finish` in `crates/lab/tests/holes.rs`.

## Cost
None.
