# W314. Two restarts undid frames that the dead had settled

**State:** fixed for up to five members, and open for more. **Found by:** a review.

## How it showed
Among three, one seat was deaf for a second, and the other two restarted 0.65 s apart. 10 of 16 real races undid 10 to 27 frames.

## Cause
New processes cover for one another once all have answered ([R25](R25-restarts-in-turn.md)). Only the dead had those frames.

## What was done
To refuse to go on would bring R25 back. But the second to die had voted to admit the first, while it alone had the frames. So a peer now votes for an admission only once another member has given its word
on the frames that the last life had a hand in (`policy/proposals.rs::is_last_witness`). Among five or fewer an admission takes every other member, so the last to have a frame passes it on before the one before it is replaced.
The rule only withholds a vote.

## What is left
Among six or more, the last two can vouch for each other and then be replaced together. That takes a majority of restarts, and the rest behind for all of them. No race has shown it, and a count of witnesses was not tried.
Nor does the rule wait for a leaver, or cover a frame that a suspended seat settled without its own word getting out.

## Tests
The W314 row of `crates/lab/tests/bugs/table.rs` failed on 15 seeds of 20, and now on none. `nor_do_the_last_two_among_eight` in `crates/sync/src/node/tests/proposals.rs` is expected to fail.

## Cost
A result is given up for safety. If the second dies before the third has caught up, two of three have restarted at once, and there is none ([X3](X-no-fix.md)). The race above had a result on 17 seeds of 20, and now on none.
