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
