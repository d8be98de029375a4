# L30. The last few keys could leave the winner out of a void or a record

**State:** fixed. **Found by:** a tester.

## How it showed
The winner had left after the line. The last two signed a void whose standings lacked it, or had none, and it had no race. The last key did the same with a record whose certificate had no standings, and was not fined.

## Cause
[L25](L25-the-last-key-writes-the-teams.md) went by the log only in a void that one member was left in. Otherwise a seat that was not in the standings had no place.

## Fix
Once the log has removed a seat after the line, each seat whose place follows from the log has that place, whatever the standings leave out (`verdict.rs::as_it_stood`).

## What is left
Seats whose order the log does not fix can still be left out, and are then not rated: those who stayed, and a leaver that one of them had beaten. Any order for them could be a wrong one. Nor is any seat behind them.
The last few can also hand in nothing, or [undo the race](L22-the-last-key-undoes-a-race.md).

## Tests
`nor_can_the_last_few_leave_the_winner_out_of_a_void` in `crates/league/tests/service/counting.rs`, and `the_last_key_cannot_erase_a_race_by_a_record` in `abandoned.rs`.

## Cost
None.

## What failed
The first fix placed such a seat even if those ahead of it had no place. With no standings, a tester had a quitter rated the winner: `a_quitter_is_not_first_because_those_ahead_of_it_are_in_no_known_order`.
