# L30. The last few keys could leave the winner out of a void or a record

**State:** fixed. **Found by:** a tester.

## How it showed
The winner had left after the line. The last two signed a void whose standings lacked it, or had none, and it had no race. The last key did the same with a record whose certificate had no standings, and was not fined.

## Cause
[L25](L25-the-last-key-writes-the-teams.md) went by the log only in a void that one member was left in. Otherwise a seat that was not in the standings had no place.

## Fix
Each pair of seats is ordered by the log, or else by the standings. The pairs that are ordered are rated, if they are all or if the log has a finisher (`verdict/order.rs::as_it_stood`). A win counts only if all its pairs are known.
L25's own rule for a void with one member is gone, since it ordered a dead heat by seat number.

## Tests
`nor_can_the_last_few_leave_the_winner_out_of_a_void` in `crates/league/tests/service/counting.rs`, and `the_last_key_cannot_erase_a_race_by_a_record` in `abandoned.rs`.
`crates/league/src/counting/verdict/tests.rs` tries every race of four: who stayed, left after the line, quit or never came, in any order at the line, with any one cheater, and with whole, partial or no standings.
`a_winner_is_rated_though_some_behind_it_are_in_no_known_order`, `a_void_with_seats_in_no_known_order_is_rated_by_its_other_pairs` and `a_seat_that_stayed_keeps_its_lead_over_one_that_left_after_the_line` have the rest.

## Cost
A page may show places such as 1, 2, 2, 2, each marked as the best that it can have been. With no finisher and no standings, a race still rates nobody.

## What failed
The first fix placed a seat even if those ahead of it had no place. With no standings, a tester had a quitter rated the winner: `a_quitter_is_not_first_because_those_ahead_of_it_are_in_no_known_order`.

The second placed seats from the top down. A tester had an honest runner-up of four lose 2.64, and the two that it beat lose nothing: `a_runner_up_is_not_rated_last_because_those_behind_it_are_in_no_known_order`.
Both took it that a right place makes a right rating. But a rating is only against the others who have a place.

The third let no standings put a leaver ahead of a seat that had crossed the line no later. A tester had a dead heat, and the loser's crash then erased the race, in 3 of 3: `a_dead_heat_of_a_leaver_and_one_who_stayed_goes_by_the_standings`. That rule is gone.

The fourth rated all or nothing, so the last few could erase a winner's race by leaving out the standings. The fifth rated any known pair. A throwaway key that cheated on the grid was then beaten by everyone, at no risk:
ten such voids took a friend's score from 0 to 20.4 (`a_friend_gains_nothing_by_races_that_are_void_before_anyone_drives`). Hence the finisher.
