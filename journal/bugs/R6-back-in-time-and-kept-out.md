# R6. A seat that was back in time stayed out

**State:** fixed. **Found by:** the search, a tester and a review.

## How it showed
Its kart had no driver for 10 s, or for the rest of the race.

## Cause
| when | why | now |
|---|---|---|
| behind a full downlink | it took the full queue for the empty one, and asked for every beat twice | it asks for less if every round trip is over 400 ms |
| its neighbours had gone | it measured its distance to removed seats too | only to members |
| far away | its stream was skipped to beyond cells that were in time | by an allowance less |
| after a quick restart | it believed a transit that was measured against its last life's clock | that is ignored |
| after a jump of its clock | it took the jump for a queue, and stopped steering | it forgets its baselines |
| after many restarts | it waited up to 16 s to be admitted, and longer to be vouched for | 2 s, and a new term is no relapse |
| among three at 133 ms, or by liars' reports | the old rules for what a watcher may settle | those went with [W4](W4-settled-frames-undone.md) |

## Fix
As in the table. Two races are close to the limit. With earlier forms of the other fixes, `long-backlog-on-a-narrow-line` and `restart-behind-a-full-downlink` each took just over 5 s on 1 seed of 20.
They now do on 0 of 400 and 0 of 120. Neither the cause nor the cure was traced.
With version 5's wire the first does on 2 seeds of 64, and on 3 since [W40](W40-a-restart-undoes-a-settled-frame.md), one of which is its first. In that one the backlog comes at about 170 frames a second, so it takes 4.5 s to catch up, and 0.6 s more to be vouched for. Since the new cushion it has passed on 40 seeds of 40.

## Tests
The R6 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
Liars can have an admission every 2 s, and not every 16, so they can make a result's log grow faster.

## The backlog on version 5
On 160 other seeds `long-backlog-on-a-narrow-line` failed 9 times, where version 4 never did: the median rejoin had gone from 4.3 to 4.7 s. Why the backlog grew was not traced. Two limits bound it, one after the other.

| | races that fail | rejoin, median / p99 | steady seats' inputs dropped |
|---|---|---|---|
| version 4 | 0 of 160 | 4,295 / 5,152 ms | 0.002% |
| version 5 as it was | 9 of 160 | 4,677 / 5,579 | 0.004% |
| a fifth of a full line, for 15% | 18 of 160 | 4,679 / 6,285 | 0.011% |
| 44 kbit/s for each peer, for 32 | 2 of 160 | 4,332 / 5,346 | |
| a first burst of 24 kB, for 16 | 5 of 240 | 4,371 / 5,339 | 0.006% |
| of 32 kB | 2 of 240 | 4,340 / 5,315 | 0.006% |
| **32 kB, and a fifth of the line** | 0 of 240 | 4,189 / 5,051 | 0.023% |

The last is kept. One who only pretends to be behind still gets 32 kbit/s after that burst. These are the seeds that it was chosen on. On a fresh one 60 of 60 held, with 0.057% dropped.

## The backlog that was not needed
Later changes of timing had that row fail again, on 4 seeds of 80. Its two seats restart a second before the first checkpoint, so they load the starting state.
In the race that was traced, checkpoint 600 was certified 1.7 s after the restart. The seat went on fetching the inputs that led to it for 2.7 s more, since it was not 12 s behind.
A peer that is out, and has settled nothing since it loaded the newest snapshot, now takes a newer one of up to 32 KiB if its history is over 4 s short of that. With the default interval it did so already.

| 80 other races, of seed 4711 | fail | rejoin, median / worst | inputs dropped |
|---|---|---|---|
| before | 1 | 4,381 / 5,533 ms | 0.088% |
| now | 0 | 2,344 / 3,060 ms | 0.088% |

The backlog itself comes no faster. A peer that kept its state, or whose game has a bigger one, [still waits for it](R7-kept-on-the-bench.md).
