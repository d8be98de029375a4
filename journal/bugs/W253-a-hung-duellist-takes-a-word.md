# W253. A duellist whose game hung signed a false place

**State:** fixed. **Found by:** a review.

## How it showed
The winner's game hung for 16 s. Its rival left, and voted that nobody was ahead of it. The winner alone then signed a result with the rival first, in 4 of 4.

## Cause
A hung peer seconds a record that more have prevoted than can be liars. Among two that is one.

## What was done
It takes two prevotes at least (`Facts::witnesses`), also to second an admission. At first a rival's word still did for a record that places nobody but the hung seat. In a race of any size, a hung peer also refuses a record that lacks a place which it saw before the hang.

A rival's word now does for nothing. If the hung seat's kart crossed the line in the hang, the rival could say that it had not, and the node has no physics to tell by. So that exception is deleted.
It was kept for fear of leaving every duel with a hung game without a result. But such a duel has none in any case, in version 5 too: it stands still within 3.5 s, and the hung seat can sign no leave beyond that.

## Tests
The W253 row of `crates/lab/tests/bugs/table.rs` failed on 18 seeds of 20, and now on none. `crates/sync/src/node/tests/proposals.rs` has the rule, and `a_hung_duellist_keeps_a_place_that_it_has_not_seen`.
The change only withholds a vote, so it needs no new model: every record now has an honest voter that has seen its frames, among two as among more.

## Cost
A duellist who leaves waits for its rival's game to come back. If a duellist leaves and its own game hangs for good before it has settled that leave, its rival has a record of abandonment and no result.
