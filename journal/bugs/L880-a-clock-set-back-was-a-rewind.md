# L880. A clock that was set back was taken for a database that had gone back

**State:** fixed. **Found by:** CI, in one run of two. It came of a fix for [L28](L28-twice-across-a-restore.md).

## How it showed
`a_clock_that_was_ahead_holds_up_no_hearing_and_is_no_lasting_outage` got 401 `stale` for a request that had just been signed.

## Cause
A note of uptime that is older than the one before was taken to prove a rewind. But a copy takes back a note from the future on purpose.
Another copy, or another chore of the same, that had read that note then refused the requests on their way, and noted a second outage.

## Fix
A note from the future proves nothing by going.

## Tests
`a_note_from_the_future_that_another_copy_mends_is_no_rewind` in `crates/league/src/uptime/tests.rs`, which needs no luck.

## Cost
A rewind in the very second in which a clock is set back is not noticed by the note.
