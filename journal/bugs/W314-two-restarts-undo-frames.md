# W314. Two restarts undid frames that the dead had settled

**State:** fixed, but beside new processes that have given no word, and leavers whose games have hung. **Found by:** a review.

## How it showed
Among three, one seat was deaf for a second, and the other two restarted 0.65 s apart. 10 of 16 real races undid 10 to 27 frames.

## Cause
New processes cover for one another once all have answered ([R25](R25-restarts-in-turn.md)). Only the dead had those frames.

## What was done
To refuse to go on would bring R25 back. But the second to die had voted to admit the first, while it alone had the frames. So a peer now votes for an admission only once enough members have given their word
on the frames that the last life had a hand in (`policy/proposals.rs::lacks_witnesses`). The rule only withholds a vote.

At first one other member was enough. Among six or more, the last two could then vouch for each other and be replaced together. Now the witnesses must be more than the members less a quorum, so that one of them votes on whichever admission comes next.

## Beside holders
In version 7 a frame also stands once each of its cells has enough holders. The last life may then have settled a frame that no voter has decided, so its last counted input says too little. The model undid such a frame among three, within 61 runs.
But over half hold that life's own cell of the frame, so one of them votes on its admission. The witnesses must therefore have come as far as the voter holds that stream, while the seat is racing.

That alone stopped two races for good (`restarts-one-at-a-time`, `a-restart-beside-a-hung-leaver`): in a standstill nobody can decide so far. A frame on holders needs every racer's cell, so it is not beyond the end of any racer's stream.
The bound is now the least of those ends, each by the most that this peer holds or any fresh report does (`may_have_stood_on_holders`). A liar can understate its own end only if no other holder of its cell is heard.
To wait 2 s for a standstill instead was not built: the first of those races leaves half a second.

Words were still too much to ask. If the dead seat's verdict on a late input dies with it, nobody can decide its last frames, and the admission waited for a strike. A second restart in that time cost the result.
A new process takes over acknowledged cells as it does words, so a member that acknowledges every racer's cell that far, as the voter holds it, is a witness too, even after a naming. And no witness is wanted of a cell that too few may hold. [The attacks](../attacks-on-version-7.md#two-restarts-beside-a-late-input) have the numbers.

## What is left
While the last life is still heard, one witness does. Its word goes on, so far members never caught up with it, and no admission came.
The rule does not wait if new processes make up the quorum, since their word may never come. At first it did not wait for leavers either, whose games may have hung. That now holds only for a leaver that has the cells, and still no word on them.
To delete the exception cost three their result, when one quit a hung game and another restarted (`a-restart-beside-a-hung-leaver`). A tester found that. Nor does it cover a frame that a suspended seat settled without its own word getting out.

## Tests
The W314 row of `crates/lab/tests/bugs/table.rs` failed on 15 seeds of 20, and now on none. `the_last_few_to_have_some_frames_vote_to_replace_no_process_that_had_them_too` in `crates/sync/src/node/tests/proposals.rs` has the count. No race has shown the case of six or more.
`nor_do_they_because_the_rest_are_leaving` follows it, and `nor_because_the_rest_have_restarted_and_given_no_word` is expected to fail.

## Cost
A result is given up for safety. If the second dies before the third has caught up, two of three have restarted at once, and there is none ([X3](X-no-fix.md)). The race above had a result on 17 seeds of 20, and now on none.
