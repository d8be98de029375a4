# D49. A slow read hid a seat's own saved result

**State:** fixed in part: for a read of up to a minute. **Found by:** a tester.

## How it showed
A seat came back to a race whose result it had saved, and reading that took 1.5 s. It showed no result. If every read was so slow, it waited a minute and wrote a record of abandonment.

## Cause
A new process gave the disk a second, so as not to miss a lobby. `join` took an answer at the second asking for an error.

## Fix
If the folder says that the race has begun and has a result file, there is no lobby to miss, and the read has 5 s. `join` shows a result at either asking.
The wait is bounded because that file may be an earlier race's, on a disk that was too full to move it. So a slower read goes on behind the rejoin, and its result ends the race when it comes.
Only one that outlasts the race, or the minute after which a lone peer gives up, is not shown: a tester saw that at 75 s. To wait with no limit would hang on a stuck disk, and until it answers a slow disk looks just the same. So any limit loses to a slower one.

## Tests
`a_saved_result_is_shown_though_it_is_slow_to_read` in `.ci/strangers`. `a_saved_result_that_comes_late_ends_the_rejoin` holds the read for 30 s.
`a_saved_result_is_shown_however_slow_it_is_to_read` is expected to fail: it demands that no rejoin is begun, and so that none can give up.

## Cost
`Player::start` can take 4 s longer on such a disk. Every peer reads the results in its folder once more, on another thread.
