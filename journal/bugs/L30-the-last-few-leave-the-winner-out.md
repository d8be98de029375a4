# L30. The last few keys could leave the winner out of a void or a record

**State:** fixed if the papers order every seat, and otherwise open. **Found by:** a tester.

## How it showed
The winner had left after the line. The last two signed a void whose standings lacked it, or had none, and it had no race. The last key did the same with a record whose certificate had no standings, and was not fined.

## Cause
[L25](L25-the-last-key-writes-the-teams.md) went by the log only in a void that one member was left in. Otherwise a seat that was not in the standings had no place.

## Fix
Each pair of seats is ordered by the log, or else by the standings. The race is rated if that orders every pair of those who came, and otherwise for nobody (`verdict.rs::as_it_stood`).
L25's own rule for a void with one member is gone, since it ordered a dead heat by seat number.

## What is left
If two seats are in no known order, the winner gains nothing, though the log proves its win. The last few can bring that about by leaving out the standings. So can the last key, if it came second to last, or rules that it left after the line itself.
Standings from before the line can still have a leaver ahead of a seat that stayed and had passed it, since the log can't tell that from a dead heat.
A draw between the two would cost the higher rated. To rate only the known pairs takes another form of what the league stores for a result.
The last few can also hand in nothing, or [undo the race](L22-the-last-key-undoes-a-race.md).

## Tests
`nor_can_the_last_few_leave_the_winner_out_of_a_void` in `crates/league/tests/service/counting.rs`, and `the_last_key_cannot_erase_a_race_by_a_record` in `abandoned.rs`.
`crates/league/src/counting/verdict/tests.rs` tries every race of four: who stayed, left after the line, quit or never came, in any order at the line, with any one cheater, and with whole, partial or no standings.
`a_winner_is_rated_though_some_behind_it_are_in_no_known_order` in `known_issues.rs` is expected to fail. `a_void_with_seats_in_no_known_order_costs_only_its_cheater` holds that nobody loses by it.

## Cost
Such a race rates nobody, and a cheater in it is only fined and barred.

## What failed
The first fix placed a seat even if those ahead of it had no place. With no standings, a tester had a quitter rated the winner: `a_quitter_is_not_first_because_those_ahead_of_it_are_in_no_known_order`.

The second placed seats from the top down. A tester had an honest runner-up of four lose 2.64, and the two that it beat lose nothing: `a_runner_up_is_not_rated_last_because_those_behind_it_are_in_no_known_order`.
Both took it that a right place makes a right rating. But a rating is only against the others who have a place.

The third let no standings put a leaver ahead of a seat that had crossed the line no later. A tester had a dead heat, and the loser's crash then erased the race, in 3 of 3: `a_dead_heat_of_a_leaver_and_one_who_stayed_goes_by_the_standings`. That rule is gone.
