# The promises, after the last mends

Five mends to the core, and one to the lab's liar, came after [the check with holders](promises-with-holders.md). This is a smaller check of the code that has them all:
2027-01-08, "Send a leaver's last claims first on a tight line", in a release build. It had 6 cores of a shared machine of 32, at a load of 14 to 91, and eight races at a time. No run was repeated.

## Every run

| tool | what | seeds | races | with a result | flagged |
|---|---|---|--:|--:|--:|
| rig | `crashes`, among 4 and 8: `one`, `second`, `during-rejoin`, `storm`, `crash-loop`, `lose-disks`, `quit-kill`, `kill-saving`, `at-finish`, `quits`. `networks`: a kill, a pause and a cut of 9.5 s, `kill-13s`, `split-4-4` | 8821 | 25 | 25 | 0 |
| rig | `networks/rolling-1s` | from 8821 | 5 | 5 | 0 |
| rig | `networks`: `one-bloat-2m`, `one-bloat-500k`, `bloat-all`, `one-up-500k-world`, `rejoin-bloat`, `rejoin-down-1m`, `down-1m-download`, `rolling-3s`, `mixed`, `kill-3-pause-1` | 8821 | 10 | 10 | 0 |
| rig | `rolling-1s` and `one-bloat-500k`, five of each | from 8831 | 10 | 10 | 0 |
| rig | `crashes`, among 3 and 5: `one`, `second`, `during-rejoin`, `storm`, `crash-loop`, `rolling`, `old-resignations`, `quit-kill-back`, `straggler`, `stop-5-12`, `split-5-28`, `crash-quits`; among 2: `storm`, `stop-5-12`. `players`: `quit4-2s`, `quit7-1s`, `full-restart`, `slow-fsync-2s` | 8831 | 30 | 30 | 0 |
| audit | `--deck failures` | 882100 | 16 | 11 | 0 |
| audit | the same | 883100 | 18 | 12 | **1** |
| `race` | three each of `two-uplinks-of-300`, `household-upload`, `long-backlog-on-a-narrow-line`, `restarts-earn-the-bench`, `divergent-watcher-of-three` and, by a slip, the built-in one | 8821 | 18 | 18 | 0 |
| `sim` | one glitch in a seat that is cut off or delayed again and again, among 3 to 5 | 8821 | 120 | 120 | 0 |

The load held no peer of the rig's up for over 100 ms. The audit owed none of its 11 missing results. It keeps no race that passes, but its draws have just as many in which
a duellist dies for good (4), or half of the seats or more are down at once (7, [X3](bugs/X-no-fix.md)). Runs this short don't reach its `mixed`, `again`, `doubted` and `finish`. No seat lied.

## The flag

In the audit's `launched-8`, six of eight were paused for 0.5 s. The other two took an input delay of 9 frames 0.17 s into that, and kept it for the 14 s that were left.
Each took the silence for a spike on its own line, which earns 3 frames for the rest of the race. The result was right.

It is not the load. In the simulator (seed 8841) it came in 60 races of 60, in 20 of 20 with a build from before the mends, and in none of 20 with five paused. For half a second the delay can be 22.
P23 allows it, since nearly all others failed at once. The audit excuses it only if all did, so that run fails. Neither was changed.

## The mends, read

| mend | finding |
|---|---|
| A watcher's wrong votes count across a short return | The count still stops at any checkpoint that the seat raced at, so one glitch can't make both votes. The 120 simulated races had 270 suspensions and no removal. The seat that stays divergent was removed in 3 real races of 3. |
| No second proof of a line | A cheater still pays 80 beats for each return after a relapse, as it did by restarting before. It touches no penalty or removal. |
| A newer snapshot in place of a backlog | It loads by the same certified path, only while out, and changes nothing at the default interval. Real rejoins took 2.3 s in the median, and 2.5 s at worst. |
| A queue that stays a line's own | Liars can abuse it: see below. |
| A second try for the liar's pen | It follows only a try that added nothing to the liar's stream, so fewer true marks slip out, and no check is looser. A lie that is tried twice is counted twice in `attempts`. |
| A leaver's last claims first | It only reorders what a removed seat sends, within the same share. It has no test of its own, and [the one that it mends](leaving.md#last-claims-on-a-tight-line) has little room. |

### Liars who report a slow line

This was found by reading, and not run. `Uplink::handle_speeds` takes the fastest of the links that show a speed, if there are two. A link shows one only if pairs of datagrams go over it.
A liar can ask for pairs, or seem far and so get the probes, while a calm honest link may have none. So two liars can be the only witnesses, and report any spacing.

One slow reading during a queue then marks that queue as the peer's own until it has gone, and stops the probes that would bring an honest reading. Behind a queue of 80 ms or more the pace stays at 256 kbit/s,
for as long as somebody's upload lasts. Before the mend such liars could hold it to 352. A minority can't fake the queue, which takes over two thirds of the links.
It can cost stalls, inputs and time out of the race. The seat is still heard, so we see no way to a removal or a wrong result.
To ask for more witnesses than can be liars would close it, but three probed links are too few for that.
