# The promises on version 5

Do [the promises](../docs/promises.md) hold for real `skidline peer` processes after the change to version 5? A model that wrote none of the code raced them under faults, and held the record to each.

**Code:** a release build of the main line as it was on 2027-01-08 at 14:06. What came later is not in it, such as "Keep a new process to the word that it has passed".
Every race ran once, with seed 9105, on loopback, at most 16 at a time. The machine has 32 cores, and was at a load of 65 to 175. Yet no peer was held up for over 58 ms, so this shows little about starved peers.

**Outcome:** of 252 races, none gave a wrong or second result, undid a frame or lost a saved file. 15 broke a promise by a known issue. One bug was new, and was in the trace.

## The new bug

With a roster of 9 to 12, `peer` wrote only eight inputs in each `settle` line, since it took the number from a default scenario. So `skidline check` called a sound race broken under its third promise, and exited with 1 (P72, P74).
It showed in a race of twelve with no fault too. The results were right, and `replay` confirmed them. "Trace every seat's input in a race of over eight that is run by hand" mends it, and was not raced here.

## The rig: 170 of its 451 cases, drawn at random

| outcome | races | cases |
|---|---|---|
| `crashes`: one result, all held | 78 | `p2-at-finish`, `p2-blackout-28-33`, `p2-kill-print`, `p2-lose-disks-slow-clock`, `p2-old-resignations`, `p2-one`, `p2-quit-out`, `p2-start-by-edge`, `p2-stop-55-70`, `p3-all-at-finish`, `p3-at-finish`, `p3-at-launch`, `p3-at-start`, `p3-kill-print-back`, `p3-late`, `p3-lose-disks-deadline`, `p3-lose-disks-slow-clock`, `p3-near-line`, `p3-old-resignations`, `p3-one`, `p3-second`, `p3-start-by-restart`, `p3-stop-28-40`, `p3-stop-all`, `p3-straggler`, `p3-used-folder`, `p4-at-finish`, `p4-at-start`, `p4-at-start-many`, `p4-junk`, `p4-kill-print`, `p4-kill-saving`, `p4-late`, `p4-lose-disks`, `p4-near-line`, `p4-quits`, `p4-starved`, `p4-stop-12-28`, `p4-stop-28-40`, `p4-stop-5-12`, `p4-straggler`, `p4-too-few-left`, `p5-at-finish`, `p5-crash-loop`, `p5-gone`, `p5-junk`, `p5-kill-print`, `p5-kill-print-back`, `p5-lose-disks`, `p5-lose-disks-deadline`, `p5-lose-disks-slow-clock`, `p5-near-line`, `p5-old-resignations`, `p5-quits`, `p5-split-5-28`, `p5-start-by-edge`, `p5-stop-28-40`, `p5-stop-all`, `p5-straggler`, `p5-used-folder`, `p7-old-resignations`, `p8-crash-loop`, `p8-crash-quits`, `p8-junk`, `p8-kill-print`, `p8-kill-print-back`, `p8-one`, `p8-quit-kill-back`, `p8-quit-out`, `p8-quit-pause`, `p8-quits`, `p8-second`, `p8-start-by-fast`, `p8-starved`, `p8-stop-28-40`, `p8-stop-5-12`, `p8-storm`, `p8-straggler` |
| `endings`: one result, all held | 8 | `p2-control-past-quit`, `p2-held-slow-clock`, `p4-calm`, `p4-control-short-pause`, `p5-held-leavers`, `p8-calm`, `p8-leave-at-line`, `p8-restart-in-pause` |
| `networks`: one result, all held | 27 | `bursts`, `clean`, `clean-world`, `clumps`, `cut-9.5s`, `deaf-15s`, `down-1m-download`, `down-1m-idle`, `down-5m-download`, `flaps`, `kill-13s`, `kill-3-pause-1`, `kill-9.5s`, `mixed`, `one-bloat-500k`, `one-down-500k-world`, `one-mtu-576`, `one-up-500k-world`, `pareto`, `rebind-one`, `rejoin-mtu-1000-log`, `rolling-1s`, `shifting`, `split-4-4`, `stutter`, `wide`, `wide-lobby` |
| `players`: one result, all held | 28 | `b-away-11s`, `b-quit-kill-100ms`, `b-rage2-then-quit`, `b-rage3-then-quit`, `base`, `c-wait-quit1`, `full-restart`, `handover-0.5s`, `handover-3s`, `handover-halfstrict`, `handover-strictnat`, `p2-handover`, `p2-quit`, `p3-kill`, `p3-sleep`, `p4-kill`, `rage2-2s`, `rage3-crash-later`, `region3-9s`, `ro-before`, `sleep-3s`, `slow-fsync-2s`, `spike1-300ms`, `spike2-300ms`, `wall+1h`, `wall-fast-startby`, `wired-rage1-ownwifi`, `wired-three600` |
| No result, and the case owes none. All else held | 14 | `kill-8-empty`, `p2-kill`, `p2-start-by-fast`, `p4-blackout-57-63`, `p4-kill-print-record`, `p5-blackout-57-63`, `p5-kill-print-record`, `p5-rage2`, `p8-blackout-57-63`, `p8-kill-print-record`, `rage4-3s`, `rage4-4s`, `rage5-6s`, `term4-2s` |
| **P9**: no result (X3) | 12 | `p2-all-empty`, `p2-all-keep`, `p2-at-finish-many`, `p2-at-launch`, `p2-at-start-many`, `p2-over-spare`, `p4-all-empty`, `p4-all-keep`, `p4-over-spare`, `p5-all-keep`, `p5-over-spare`, `p8-at-launch` |
| **P32**: a stale record (X7) | 3 | `p3-control-stopped`, `p3-stop-quorum-57-66`, `p8-control-stopped` |

P9 was broken in 12 of 45, and P32 in 3 of 36. These held in every race in which they applied, of so many: P1 (165), P2 (166), P3 (170), P4 (166), P6 (141), P7 (33), P8 (141), P10 (170), P11 (170), P12 (15), P13 (166), P14 (113), P15 (8), P16 (166), P17 (91), P18 (141), P19 (141), P20 (170), P21 (170), P22 (2), P23 (92), P26 (17), P27 (15), P28 (22), P29 (4), P30 (36), P31 (170), P33 (170), P34 (11), P35 (4), P36 (3), P39 (3), P40 (170), P41 (9), P42 (137), P43 (170), P44 (141), P45 (141), P46 (141), P48 (141), P49 (36), P71 (170).

The rig's list of known issues could hide a new loss. So the 11 cases without a result in which the draw or the timing might matter ran on version 4 with the same seed: the four `at-` cases under X3, the three under X7,
the three `blackout-57-63` and `p2-start-by-fast`. Each ended the same way.

### What its judge is worth

One race's record was spoiled in five ways: a checkpoint's hash, a rollback of 3, one seat's result, a missing `load` and missing syncs. The judge flagged each, and passed the unspoiled copy. By reading, it asks less than the list does here:

- P28 and P31 are held to 80 s and 60 s, and not to the 20 s and 35 s of their wording. P14 gets 6 s, and only after the last fault. P30 doesn't ask that seats are named.
- P10 sees a restarted process's inputs, but not its votes. P11 and P40 go by the order of syncs.
- P12 can't fail by itself: it counts races that had a removal and a result. P2 has no divergent seat, and P5 is not there at all.

## What the rig lacks: 82 races

These ran on a copy of the rig that was widened to twelve seats, which is not in this repository. Each had one result, and apart from the bug above nothing broke.
That bug stopped the judge in the 33 races of over eight. Their records were judged again, and not raced again, with seats 8 to 11 left out of P4 and of P6's inputs. For those seats, P14 and "out" go by the rulings. State hashes and `replay` still cover them.

**Nine to twelve seats, 18 races.** Among twelve: one restart; five at once on kept, old, empty and mixed disks; five dead for good; restarts in turn; seats 8 to 11 on the four kinds of disk; five restarts at the finish; six cut from six;
and the rig's `storm`, `second`, `during-rejoin`, `gone` and `near-line`. Among nine, ten and eleven: as many restarts at once as a quorum can spare.

**Random schedules, 28 races.** Among 3, 5, 8 and 12, one each of: faults in turn, partitions that change shape, blows around the finish, a quit and a new launch, a crash loop, absences on both sides of the window, and anything at any time.

**A seat that is out at the finish, 24 races (P77).** Its fault begins about 3 s before the line, and in the last five rows lasts 6 to 7.5 s. Its input counted in the last frame of none. A cell has its place, and the time from the last frame to the first result.

| the seat is | of 3 | of 8 | of 12 |
|---|---|---|---|
| Killed for good | place 3, removed, 7.4 s | place 8, removed, 7.5 s | place 12, removed, 7.7 s |
| Cut off for 22 s | place 3, removed, 7.4 s | place 8, removed, 8.3 s | place 12, removed, 7.6 s |
| Cut off for 6.5 s, and quits meanwhile | place 3, removed, 7.9 s | place 8, removed, 7.9 s | place 12, removed, 8.0 s |
| Killed, back on its disk | place 2, 6.3 s | place 8, 5.8 s | place 9, 5.3 s |
| Killed, back on an old disk | place 2, 4.7 s | place 8, 5.7 s | place 12, 5.7 s |
| Killed, back on an empty disk | place 3, 5.5 s | place 5, 5.7 s | place 10, 6.3 s |
| Paused | place 2, 3.8 s | place 8, 3.1 s | place 4, 2.8 s |
| Cut off | place 1, 5.0 s | place 8, 4.7 s | place 12, 4.3 s |

**A second launch, 12 races (P76).** These had no proxy, and were held to P3, P7, P8, P10, P13, P17 to P21, P44 and P71.

| the first process is | seats | what happened |
|---|---|---|
| Racing, or in the countdown | 2, 3, 8 | All 12 launches exited with 2, on the same data folder and on another. The 6 that were pointed at a listening socket sent nothing. The first finished |
| Frozen for 1.5 s, with a launch meanwhile | 2, 3, 8 | The second exited with 2, and the first finished |
| Frozen for good, since 0.3 s | 3, 8 | The second began 2.9 and 3.0 s after the freeze, loaded, and finished. A third launch exited with 2, and sent nothing |
| Frozen for good, since 4 s | 3, 8 | The second went on at once, on the same folder, and finished |
| Frozen since 4 s, and wakes after the launch | 3, 8 | The second finished, and the first ended `no_quorum` |

"For good" is until the race was over. A first process that then woke waited for a minute, and left a record. Where the two shared a folder, it said "no result has reached this seat" with the second's `result.json` beside it. That file stayed whole.

## Rosters and old papers (P75, P80)

| | |
|---|---|
| `first_lives` missing, missing beside a `start_by`, `null`, empty, too short, or with a `null` in it, each with and without `--announce` | 12 of 12 exited with 2 and said why. Nothing was sent, and no folder was made |
| `roster` with bare keys, or with `--can-run-twice`; `peer` with a roster of version 4 | Each exited with 2 |
| A race of three that version 4 ran on a roster with no first lives | `verify` and `replay` confirm it, and `peer` reports the saved result |
| `replay` with a data folder alone | Confirmed in 5 of 5 finishers' folders. In a removed seat's it ran, and named the removal. A folder of version 4 still needs its roster, and exits with 2 without |

## Not checked

Liars, the league, spectators, browsers, iroh and the C API. Of what version 5 adds: encryption (P81), a restarted process's word (P79), late proofs (P82), teams and fair standings (P83),
and the record of a seat that is removed after the line (P78), which no race here set up.

## Again, after the last fixes

The 82 races of the script above were run once more on `2bcf3d41`, with seed 77413, by someone who had written none of it, on a loaded machine. 33 had over eight seats. Each had one result, and no promise broke.
They had no liars, and the rig's own cases were not run again, but for the gate's short mix.

## Verdicts by promise

252 races of real processes, each run once on 2027-01-08, at a load of 65 to 175: 170 of the rig's cases, and 82 with up to twelve seats, second launches and seats that are out at the finish.
No seat lied.

| # | verdict |
|---|---|
| P9 | **broken** in 12 of the rig's 45 (X3) |
| P32 | **broken** in 3 of the rig's 36 (X7) |
| P23 | **Not as worded:** a seat that is alone and far from the rest, or whose line has spikes, now signs sooner. No delay was over 16 |
| P28, P30, P31 | Held only to [the rig's looser limits](promises-past-verdicts.md#by-the-rig) |
| P72, P74 | **Broken, and since mended:** `peer` traced only eight inputs, so `check` failed a sound race of over eight. All else held in 33 of 33 such races, with seats 8 to 11 left out of P4 and P6 |
| P75 | held in 12 of 12 |
| P76 | held in 12 of 12 races |
| P77 | held in 24 of 24 |
| P80 | held for one race of version 4 |
| P78, P79, P81 to P83 | not checked |
| The rest of the rig's table | held wherever they arose. No race started twice or had two results |
