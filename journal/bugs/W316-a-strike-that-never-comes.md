# W316. A seat that lacked a strike gave up on a race that went on

**State:** fixed. **Found by:** the table of fixed bugs among twelve. Version 6 has it too.

## How it showed
Twelve on uplinks of 236 kbit/s race at about 10 frames a second (`a-fetch-of-forty-seconds`). A seat that had no fault gave up. The rest then called standings fair in which its kart stood still, or timed it out.

## Cause
In the race that was traced, seat 10 knew a naming and so settled nothing after frame 1227. The strike did not get through the full lines for over two minutes. The others' reports did, and when it gave up they were 450 frames further, and had used under 20 s of their patience.
[R707](R707-a-long-fetch-among-twelve.md) lets a peer earn patience by such reports, but only if it is out. The wrong assumption was that a peer knows when it is. This one lacked the very ruling that said so.

## What was done
Any peer that would give up first takes the frames that more than a minority report, if it has settled over 120 fewer (`policy/ending.rs::reported_progress`). It asks neither its own roll nor how far it has decided.
The voters allow for a peer that is 180 behind. A frame that is taken late earns no less than it would have at the time. It only keeps a peer there for longer, so what that peer has said of its patience stays true.

| among twelve | a result | no result | a promise broken |
|---|---|---|---|
| before, on seeds 1 to 6 | 1 and 3, in which nobody gave up | 2, 4, 5 and 6 | 2 and 5 |
| the first mend (below), on the four that had none | 2, 5 and 6 | 4, which was stopped by hand as it waited at the finish | none |
| version 6, on seeds 1 to 3 | 1 | 2 and 3 | none |

The model has no clock of patience, so it does not cover this rule.

## What failed
The first mend also counted frames after the last, which all go on deciding while they wait for the finish. Where no finish could be agreed, everyone kept everyone else waiting for ever. The cheap race below showed that.

To earn by reports all the time was not built. Each frame would count twice, and reports would change in every race with an outage. As it is, a race changes only from the beat in which a peer would have given up.

## What is left
The ruling still does not get through, and that player sits out ([R10](R10-full-uplinks-stall.md)). A peer that gets reports from no more than a minority can't tell that the race moves.

## Tests
`so_does_a_peer_that_takes_itself_for_a_racer` and `frames_after_the_last_keep_nobody_waiting` in `crates/sync/src/node/tests/ending.rs`.
The W316 row of `crates/lab/tests/bugs/table.rs` takes seconds, where a race among twelve takes five minutes. Its paths carry no entry of the log. Before the mend and in version 6, seat 7 gave up and was removed for it.

## Cost
A peer that never gets the log stays for as long as the race moves.
