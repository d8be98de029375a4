# L322. The pages of a large league are slow

**State:** open. **Found by:** a review.

## How it showed, and its cause
A player's page counts all who are ahead of it, which takes 950 ms at 5 million. A race's page reads its results whole. At 20 views a second most are refused.

## What was tried
Nothing. It needs a ladder that is kept, and pages that are made from gists.

## Tests
`a_races_page_reads_no_whole_result` in `crates/league/tests/service/known_issues.rs` is expected to fail. The count has none.
