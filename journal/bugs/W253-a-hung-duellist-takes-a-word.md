# W253. A duellist whose game hung signed a false place

**State:** fixed, but for its own place in a hang of over 45 s. **Found by:** a review.

## How it showed
The winner's game hung for 16 s. Its rival left, and voted that nobody was ahead of it. The winner alone then signed a result with the rival first, in 4 of 4.

## Cause
A hung peer seconds a record that more have prevoted than can be liars. Among two that is one.

## What was done
It takes two prevotes at least (`Facts::witnesses`), also to second an admission. At first a rival's word still did for a record that places nobody but the hung seat. In a race of any size, a hung peer also refuses a record that lacks a place which it saw before the hang.

If its kart crosses the line in the hang, the rival can say that it did not, and the node has no physics to tell by. So it now waits for its game until its patience is nearly spent (`policy/proposals.rs::is_conceded`).

## What failed
To refuse for ever was built. A tester then had a duellist's game freeze and its player press Ctrl-C, and the rival had no result, in 3 of 3 real races in which version 5 had one.

## What is left
A duellist whose kart crosses the line in a hang of over 45 s, and who quits in the first seconds of that hang, can lose its place to a cheating rival. Without the quit the race stands still within 3.5 s, and no record is due.
A record that left the place open would not help: the rival then writes the finish alone. Nor would a new field, since neither the hung node nor a league has the physics to judge it by.

## A second reading
A review finds this a choice, and no impossibility. No rule gives both the honest rival its result and the hung seat its place. To refuse for ever ends the wrong answer, and breaks P26.

## Tests
The W253 rows of `crates/lab/tests/bugs/table.rs`. The first failed on 18 seeds of 20, and now on none. `crates/sync/src/node/tests/proposals.rs` has the rule, and `a_duellist_keeps_a_place_that_it_has_not_seen_however_long_its_game_hangs`, which is expected to fail.
The wait only withholds a vote, so it has no model of its own.

## Cost
A duellist who leaves waits for its rival's game to come back. If it leaves a hung game of its own, its rival waits 45 s for the race to go on, where it was 11.
A rival who leaves in that wait has no result, which version 5 had after 11 s. A tester showed that in 3 of 3, and `the-rival-leaves-the-wait` is expected to fail.

To concede as soon as the rival leaves too was built, and left out. It gave that race its result in 3 of 3, but only because the finish was under 2 s away, which is how long a leaver stays. In a race of 30 s it gave none in 9 of 9, and nor does version 5.
And the rival chooses when it says that it leaves. So a cheater could take the place of a kart that had crossed the line unseen after a hang of 11 s, where it now takes 45: `nor_does_it_give_that_place_up_because_its_rival_leaves_too` fails with that change.
To stay for the rest of the 45 s would win nothing, since the rival is then alone in a race that nobody has won. A rival that has finished does stay, and had its result in 60 of 60.
