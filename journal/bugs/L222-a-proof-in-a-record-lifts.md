# L222. A late proof inside a record lifted everyone else

**State:** fixed. **Found by:** a tester.

## How it showed
The leader of a rated race signed two inputs, and handed them in inside a record. It went last, and the runner-up had a win.

## Cause
Any record's cheater was ranked last, though one key can make such a record alone.

## Fix
A cheater is last only if the log has ruled the race void. Any other proof only fines.

## What failed
After the upgrade any record had an old race rated by the new rule, which lifted its cheater from last to first. A tester found that. A race is now rated anew only if the new paper changes the verdict:
`a_record_with_no_news_leaves_a_race_as_an_earlier_release_rated_it`.

## Tests
`neither_the_order_of_papers_nor_what_one_seat_makes_up_moves_another` in `crates/league/tests/service/verdicts.rs`. `a_record_of_a_finish_is_rated_with_its_draws_and_teams` expected the old rule, and now expects this one.

## Cost
A cheater who is caught in a race that has no quorum left keeps its place, with a fine and no win.
