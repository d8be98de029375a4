# L25. The last key of a race could still undo it, by its teams or a void

**State:** fixed. **Found by:** a tester.

## How it showed
All but one seat had left, and the result had a receipt. That seat signed another with the same places, and itself in the winner's team. In a duel its defeat was erased, and of eight the winner fell from 43.45 to 29.48.
With a void whose standings left them out, the winner had no race at all. And the league went on serving the first result, though it had rated the second.

## Cause
[L22](L22-the-last-key-undoes-a-race.md) took the places to be all that a result does to a rating, and a void's standings to have every seat.

## Fix
- From version 5 the teams are in the start, and count in any ending. The log has each finisher's own place, and no result may go against it.
- In version 4 a result's teams count only if at least two members, and half of those who came, were left to sign for them.
- A void that one member was left in is rated by the places that the log has fixed, unless two who left crossed the line in one frame and no standings order them ([L30](L30-the-last-few-leave-the-winner-out.md)). If that member is last in both, a void that names it counts before a finish.
- The race's result is the one that is rated.

## Tests
In `crates/league/tests/service/counting.rs`: `the_last_few_cannot_join_the_winners_team`, `a_team_race_is_rated_by_teams_though_most_have_left_after_the_line`, `the_last_key_cannot_give_its_win_to_another_afterwards`
and `nor_can_the_last_key_leave_the_winner_out_of_a_void`. In `abandoned.rs`: `a_team_race_that_is_abandoned_or_void_is_rated_by_its_teams`.

## Cost
A game's teams can't change in a race.

## What failed
A tester had the last key replace the served result by another with the same places, since a tie went by identity. The one that counts now wins it: `nor_can_the_last_key_swap_the_result_for_another_with_the_same_places`.

Version 4's rule gave a wrong rating. If three of four closed the game after the line, a winner of two against two lost score, and a loser gained. And if half stayed, they could write any teams.
