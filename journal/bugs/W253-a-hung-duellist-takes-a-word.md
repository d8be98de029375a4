# W253. A duellist whose game hung signed a false place

**State:** fixed for its rival's place, and open for its own. **Found by:** a review.

## How it showed
The winner's game hung for 16 s. Its rival left, and voted that nobody was ahead of it. The winner alone then signed a result with the rival first, in 4 of 4.

## Cause
A hung peer seconds a record that more have prevoted than can be liars. Among two that is one.

## What was done
It takes two prevotes at least (`Facts::witnesses`), also to second an admission. A rival's word does only for a record that places nobody but the hung seat. In a race of any size, a hung peer also refuses a record that lacks a place which it saw before the hang.

## What is left
If its kart crosses the line in a hang of over 11 s, the rival can say that it did not. The node has no physics to tell by. To refuse would leave every duel with a hung game without a result, so that was not built.
A record that left the place open would not help: the rival then writes the finish alone. Nor would a new field, since neither the hung node nor a league has the physics to judge it by.

## Tests
The W253 row of `crates/lab/tests/bugs/table.rs` failed on 18 seeds of 20, and now on none. `crates/sync/src/node/tests/proposals.rs` has the rule, and `a_hung_duellist_keeps_a_place_that_it_has_not_seen`, which is expected to fail.

## Cost
A duellist who leaves waits for its rival's game to come back.

## Left to try
From a review. The argument above weighs only refusing for ever. To refuse until patience is nearly spent would cover hangs of up to about 45 s.
