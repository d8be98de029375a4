# L22. The last key of a race could undo it for free

**State:** fixed. **Found by:** a tester.

## How it showed
All but one seat had left. That one let in a new life of its own, and signed a second result. Both verified, and no key was named. So a loser could undo a race whose winner had left after the line.

## Cause
Any two results undid a race, since a quorum of liars was taken to be behind them. But one seat that is left alone is a quorum.

## Fix
If the logs part only where one member was left, the result that places it worst counts (`verdict.rs::judge`), and since [L218](L218-the-last-seat-erases-a-race.md) only for a dead heat of its own. The places of those who had left are fixed in all of them.
A tester got round that with teams, and with a void ([L25](L25-the-last-key-writes-the-teams.md)).

With two or more left, a race is undone only from where its logs part (`verdict.rs::undone`). The places that the shared rulings fixed are rated [pair by pair](L30-the-last-few-leave-the-winner-out.md), and keys that are named for both results are last.
A seat that is removed after the line hands in a record, so the last few can't hide its place by handing in nothing.

## What failed
The first trial left the named keys out of the order. The runner-up of four was then rated only against the winner, and fell from 25 to 22.4.

Exact places were meant to delete the rule for one key. But without it that key could undo a race that all the others had quit before the line, since its log has no finisher.

## Tests
In `crates/league/tests/service/counting.rs`: `nor_can_it_undo_the_race_with_a_second_result`, `the_last_two_cannot_undo_a_race_with_a_second_result`, `a_runner_up_loses_nothing_when_the_last_two_are_named_for_two_results`
and `of_two_results_only_the_places_count_that_were_fixed_before_their_logs_part`. In `abandoned.rs`: `the_last_few_cannot_hide_a_win_by_silence`.

## Cost
It rewords P55, that two results undo a race. A key that was left alone is not fined for two finishes, even if one process of it signed both.
