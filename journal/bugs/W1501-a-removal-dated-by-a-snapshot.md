# W1501. A removal is dated by a snapshot, and `replay` rejects the result

**State:** open, and new in version 7. **Found by:** [the search](../searches-on-version-7.md), in race 125 of seed 7421006, too late for a mend to pass the gate. It is not yet among the known issues.

## How it showed
Among three, one player died early. The other two had different states at the finish, and both went back to the starting state. They signed a result whose log removes the dead seat from frame 0, though it had raced for a second.
`verify` accepts that result, and `replay` rejects it. The ranking was right in each race that was read, since that seat is last either way. This does it on 11 seeds of 12, with `--seed 1`:

```toml
players = 3
seconds = 11
config = { checkpoint_interval = 600 }
game = { step_us = 1220 }
network = { delay_ms = [[0]] }
fault = [
{ kind = "kill", seats = [2], at_s = 0.5 },
{ kind = "diverge", seats = [0], at_s = 8, for_s = 4 },
{ kind = "diverge", seats = [1], at_s = 8.5, for_s = 4 },
]
```

## Cause
The wrong assumption is that the settled frame is the last whenever `Finish::over_since` is set. A load takes the settled frame back at once, and `over_since` is cleared only at the end of that tick.
In between, `policy/countersigning.rs::overstayed` takes the snapshot's frame for the last, and the peer prevotes a removal from the frame after it.

## How far it reaches
It takes a seat that still raced in the newest snapshot, has been unheard for a whole window before the finish, and is still a member. And a quorum must go back to that snapshot at the finish, so no state may have a quorum.
So it only removes a seat that has earned that. By reading, the false date could misorder two such seats, or cost one the place that it had crossed the line for. No race has shown either.

| races, by hand | wrongly dated |
|---|--:|
| Three seats, checkpoints 600 frames apart | 11 of 12 |
| Three seats, 312 frames and a window of 4 s, both with wrong physics | 10 of 24. Version 6 ran 12 of them, and had none |
| The same, with one glitch in each game | 4 of 12 |
| The same, with only one game wrong | 0 of 20 |
| Three seats, a window of 4 s and the usual checkpoints | 0 of 12 |
| Six seats of which two die, with either of those settings | 0 of 48 |
| **The default settings,** in 13 forms among three and four, with and without a standstill before the finish | **0 of 148** |

With the defaults a window holds five checkpoints, so all of those must fail, or the race must stand still. Nothing says that this can't happen.

## The mend, which is not in the tree
In `overstayed`, as `absentees` above it already does:

```rust
let last = facts.simulation.finish().and(facts.history().at(facts.simulation.settled()));
```

With that line the 48 races of the first three rows, of which 25 had failed, kept every promise.

## Tests
None in the tree. `dfb11b69`, in the history, has that mend with a test of the node and the row `both-go-back-from-the-finish`, which fails on 7 of 20 seeds without it and on none with it.
The core's unit tests and the table's first seeds pass on it. The whole table, `smooth`, the searches and the gate have not run, and nobody else has read it.
