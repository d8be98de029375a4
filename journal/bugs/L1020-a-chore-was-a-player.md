# L1020. A copy's own chore was taken for a player who was turned away

**State:** fixed. **Found by:** the gate, by chance, and then by a tester. It is what the second fix of [L882](L882-one-copy-cut-off.md) left.

## How it showed
On PostgreSQL, `a_copy_that_failed_only_its_health_check_has_no_race_rated_anew` found its race rated anew. It passed on most runs.
A tester cut off a spare copy just as it filed the end of a hearing, and its return un-rated a race that the other had rightly rated, in 3 of 3.
And a copy that had failed only `/health` noted an outage with its next request, in 3 of 3.

## Cause
The league was wrong, and the test right. Every question to a batch passed for a player's, but for those of `/health`. So did the end of a hearing, a review, and the notes that nobody waits for.
Both copies try to end each hearing. The slower one may still be at it when the faster has rated the race, and if the test takes the table away just then, that filing fails.

The note of uptime went by any failed batch, whoever had asked for it.

## Fix
Each question says who waits for it, and only a player's failure is an outage, for the reviews and for the note.

A review whose filings failed used to be made again only because it passed for a player. Now it does not count if any batch has failed meanwhile.

## What failed
Running the test again showed nothing: it passed 160 times of 160, eight at once on six busy cores. The window is a few milliseconds, so the new test holds it open.

## Tests
`nor_has_one_that_failed_only_to_end_a_hearing` in `crates/league/tests/service/abandoned.rs`, which without the fix fails just as the gate did, on both databases.
`a_review_whose_own_batch_fails_is_made_again` in `crates/league/src/database/servers/tests.rs`. The test that failed is as it was.

## Cost
If a balancer drops the only copy for its `/health`, that is an outage only after 30 s, like any other cut.
