# Attacks on holders and drops

A reader who had written none of it read the code of [holders](holders.md) and [drops](drops.md) against their rules, and aimed simulated races at it.
No race undid a settled frame or had a second result. The scenarios, and the scripts that drew the dense ones, are in [`data/attacks-on-holders`](data/attacks-on-holders).

## What broke

| | what | shown by | as read | now |
|---|---|---|---|---|
| 1 | **One liar beside two crashes denied the result** | `a-liar-keeps-changing-its-halt` | 0 results in 5 | 10 in 10 |
| 2 | A death soon after a restart cost the result, with a link missing | `a-death-soon-after-a-restart` | 0 results in 10, against 10 before holders | a presence says what is held |
| 3 | A duellist whose uplink is cut is told after 12 s, not 2 | `a-mute-duellist-is-told-late` | 4 of 4 | 0 of 8 |
| 4 | With three hung games and a crash, a player is told after 3 s | `told-late-beside-hung-games` | 4 of 4 | 0 of 20: [a timer counted beats](lost-quorum.md#whom-it-names) |

**1. A lesser halt can hold more.** Before holders, another halt could only allow more strikes. Now the liar sent a lesser halt every 100 ms: to three seats one that was in the way, and to two far seats a harmless one.
Each was replaced before the other side's had crossed. So three never voted, and two never complained.

A peer now also complains of a seat whose halt has replaced another of the same term. If a seat's halts come to an end, all come to keep the least, as the argument assumed. If they don't, every timely peer sees a change, and it is named.
An honest life signs a second halt only when it has been taken back, as by a snapshot. While in touch it has 3Δ, like any other, but can be struck after that. `wavering` in the model covers all 117,649 ways to show two peers three halts each, and fails without the rule (`no_complaint_of_wavering`).

**3.** It still hears its rival and lacks none of its inputs, so at the duel's stop there was nobody to name. A duel needs no words either, so it always seemed to be only behind. It now goes by its rival's report, and names that rival.

## What held

| | races | flagged |
|---|--:|---|
| `dense.py`, seeds 2 and 3, and an earlier form with more restarts: cuts, twins, leavers and restarts round one stall, 2 to 12 seats | 1,292 | 6 for a delay, and 1 like [R22](bugs/R22-new-process-may-not-halt.md), as before holders |
| `ragged.py`, seeds 1 and 2: each link stops at its own moment. In 282 a strike kept frames | 900 | none, and all finish |
| the search, seed 88005; with 12 seats, 88012; responsive, 88004 | 200; 40; 150 | 1 for a delay; 1 for a delay; none |
| the search's draws at input delays 2 and 4 | 240 | 3 and 4 above, and 1 for a delay |
| the adversary with 1, 2 and 3 keys; with 1 beside two crashes | 450; 100 | none |

"A delay" is a steady seat that took a longer one. Eight of those nine scenarios could be run on the program from before holders, and it is flagged in each on some seed. `a-steady-seat-takes-a-delay` is flagged in 3 of 10 on both.

In 9 of the 700 races of seed 2 only the older program had a result. Seven of them, on ten more seeds each, had 29 results against its 42, but they were picked for that. The two that were traced lost their quorum to a second crash before the first seat was back.

## By reading alone

- **A voter accepted a strike that keeps a dropped input,** for up to 30 frames. No honest peer proposes that, so a cheater gained hindsight only if it led a round of a strike.
  It is mended: the frames that a strike may keep now end at the first drop, for a voter as for a proposer. Before that, a node accepted 25 such frames (`no_strike_is_accepted_that_would_have_a_dropped_input_count`),
  and the model's new claim `DropsStand` broke in its 47th run. The old rule is the mutant `drops_are_kept`.
  That mend alone let three liars of eight deny the result. One forked a verdict on a frame that the other two kept undecided, so no digest covered it, and each side refused the other's strike. A second check found that, since the model demands no progress beside a fork.
  A peer whose overdue strike ends at a drop now sends the prints of those cells unasked (`a_forked_verdict_on_a_frame_that_nobody_can_decide_leaves_a_result`).
  A late input still counts if its drop is not yet signed, as when jurors have died. No voter can refuse that: those jurors may only be cut off, and have released the frame with its owner.
- **A forked mark can change a jury,** by its `extra_delay`, where firmness allows only for a forked verdict. No race showed harm, and the fork is a proof.
- **A print has 2 bytes,** so each acknowledgement of a forked cell has one chance in 65,536 of counting on the wrong side.
- **A vote on a kept checkpoint that is cast again** is stale to a peer that has the first and lacks the strike. A third peer must then pass it on.
- Nothing was found in the batch of signatures, the countdown's jump, the leave at once or the unranked finish. The simulator doesn't use the batch. The [deleted rules](deleted-rules.md) were tested only by the races above.
