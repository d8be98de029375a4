# W420. Liars could hide a standstill from a new process

**State:** fixed. **Found by:** a review.

## How it showed
No race has shown it. A new process among three took over the shorter of two reported waits, and so a liar's. It could then help to time out a seat that had given up.

## Cause
It took the wait that more report than can be liars. With few reports, that is one of theirs.

## What was done
It takes no less than the longest of the shortest `liars + 1`, one of which is honest (`policy/giving_up.rs::legacy`).

## Tests
`liars_that_are_most_of_those_who_report_hide_no_wait_from_a_new_process`.

## Cost
With so few reports, a liar or a clock that has jumped can make a new process withhold its vote on a time-out.
