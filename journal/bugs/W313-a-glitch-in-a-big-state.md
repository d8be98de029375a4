# W313. One glitch that repeats removes a player whose state is big

**State:** fixed in part. **Found by:** a tester.

## How it showed
With 1 MiB at 100 ms on uplinks of 1 Mbit, it was removed in 6 of 6. At 25 ms and 10 Mbit, in 0 of 4.

## Cause
The fetch takes over 3 s, and the seat goes on differing meanwhile.

## What was done
A repair fetches only the pieces whose hashes differ from those of its own wrong state (`recovery/fetch.rs::beside`). The snapshot is a tree of hashes, so that takes one round trip for each level.

## What is left
That does not mend the race which showed it. In the karts, a glitch has spoiled three quarters of the extra state by the next checkpoint.
To wait for a slow fetch would. But until that has come, the seat can't tell itself from one whose physics is wrong for good, which must be removed within three checkpoints
(`a_fetch_that_is_too_slow_does_not_put_off_the_removal_of_a_divergent_peer`). So only a quicker fetch can do better.
In that race the replay takes 20 ms, which leaves about 3.4 s for 768 KiB, or 1.9 Mbit/s. Seven uplinks have about 3 Mbit/s to spare, so a perfect fetch would only move the limit to about 1.6 MiB of state.

## A second reading
A review finds that this holds only above about 1.6 MiB: by these numbers, a better fetch would mend the race that showed it. Beyond that, the seat could sit out from the third checkpoint, and be removed as of that frame
if it is wrong again. That would tell of the removal later than P2 says.

## What stands in the way
These are that race with other sizes, 3 or 4 simulated races each. Up to 896 KiB nobody is removed, and from 1 MiB the seat always is. The repair has about 3 s. With 384 KiB it takes 1.7 s, and with 768 KiB 2.55 s.
That is 0.85 s whatever the size, which is about the four round trips of the tree of hashes, and 2.7 Mbit/s for the rest. The seven uplinks have about 3 to spare.

- [To serve a repair as a rejoin is served](../data/left-to-try/a-repair-takes-the-spare-line.patch), with all that a line can spare, changed nothing: 4 of 4 are removed at 1 MiB. It would also let a racer ask for ever.
- To ask for the levels of the tree at once could save up to 0.6 s, and would move the limit to about 1.2 MiB. It was not built.
- On uplinks of 1.5 to 4 Mbit/s, 5 of 9 are still removed at 1 MiB, since a racer is served at the usual pace. The patch was not run there, and is the next thing to try.
- To sit out was not built. A seat whose physics is wrong for good could then stay for as long as its fetch takes, and the brief allows three checkpoints.

## Tests
`only_the_pieces_that_a_glitch_has_spoiled_are_fetched` in `crates/sync/tests/session/divergence.rs`. `a_glitch_in_a_big_state_removes_nobody` in `crates/lab/tests/bugs/known_issues.rs` is still expected to fail.

## Cost
A repair hashes its own state once more.
