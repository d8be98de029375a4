# L2. One address made a rating NaN, and other people's races were then never counted

**State:** fixed. **Found by:** a tester.

## How it showed
200 made-up races took one key's uncertainty from 8.3 to 3,630, and one win its rating to 12,731. No race with that key could be counted again. Each failed the whole batch
that it was in. 500 of them stayed first in line for a hearing, so no abandoned race was rated. And a rival's `join` tried that race for ever, and handed in no later one.

## Cause
1. A race's age was taken from the player's count of races, which a conflict lowers. So a result was applied at a discount, and taken back in full.
2. Nothing bounded a rating, and its exponential overflowed.
3. One race's failure was its batch's, and a hearing that failed stayed due.
4. `join` took any 503 for an outage.

## Fix
1. The age goes by a count that never falls (`Form::undone`).
2. Every form is bounded when it is changed, and also when it is read, since an old database may hold one that is not.
3. A race whose rows can't be read, that can't be judged, or whose changes are not finite fails alone, and its hearing is put off for a minute.
4. `join` skips the rest only if the league does not answer at all.

## Tests
In `crates/league/src/rating/tests.rs`, `a_race_is_never_taken_back_for_more_than_it_gave` and `every_form_within_bounds_can_be_rated_alone_or_in_any_team`.
In `crates/league/tests/service/counting.rs`, `a_race_counts_though_one_of_its_players_has_an_absurd_rating` and `races_that_cannot_be_rated_hold_up_no_other`.
In `tools/league/cases.py`, `bad_races_in_the_outbox`.

## Cost
A new column, so `a830270` won't start on a database that this version has opened. A rating stays within 400 of zero. In an outage that answers 503, `join` tries each unconfirmed race and not just one.
