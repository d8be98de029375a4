# L322. The pages of a large league are slow

**State:** open for a race's page. **Found by:** a review.

## How it showed, and its cause
A player's page counts all who are ahead of it, which takes 950 ms at 5 million. A race's page reads its results whole. At 20 views a second most are refused.

## What was tried
A rank now comes from a ladder that is kept. A race's page would have to be made from gists, which was not tried.

## Tests
`a_races_page_reads_no_whole_result` in `crates/league/tests/service/known_issues.rs` is expected to fail. `a_rank_is_right_however_far_down_it_is` has the ladder.
