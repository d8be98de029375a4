# L22. The last key of a race could undo it for free

**State:** fixed for one key, and open for two. **Found by:** a tester.

## How it showed
All but one seat had left. That one let in a new life of its own, and signed a second result. Both verified, and no key was named. So a loser could undo a race whose winner had left after the line.

## Cause
Any two results undid a race, since a quorum of liars was taken to be behind them. But one seat that is left alone is a quorum.

## Fix
If the logs part only where one member was left, the result that places it worst counts (`verdict.rs::left_alone`). The places of those who had left are fixed in all of them.
A tester got round that with teams, and with a void ([L25](L25-the-last-key-writes-the-teams.md)).

## What is left
The last two, or most of the last few, can still undo a race whose winner has left. With new lives, nobody is fined. To let one result stand there would break P55 again, and honest seats can be among three.
And the last quorum can hand in nothing ([W5](W5-one-key-writes-the-ending.md)). A player who has left holds no paper, so that race is never rated.

## Tests
`the_last_two_cannot_undo_a_race_with_a_second_result` in `known_issues.rs` is expected to fail.
`nor_can_it_undo_the_race_with_a_second_result` in `crates/league/tests/service/counting.rs`.

## Cost
It is an exception to P55, that two results undo a race. That key is not fined, even if one process of it signed both.
