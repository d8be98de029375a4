# Repairing a big state

**The problem.** A kart racer on a real physics engine has 217 kB of state. One frame of it was made wrong on one machine, in a way that repeats when the frame is run again, as
a difference between two platforms would. The player was removed at frame 480. With a state of 1 kB it was repaired.
A state over 32 KiB was never fetched for a repair, only played again from the last good one. The lab had not shown it, since its glitch strikes once. It now has `repeats = true`.

**Options.**

| | gain | cost |
|---|---|---|
| Raise the limit to 256 KiB | 200 kB was repaired within a second | It moves the cliff, and each passing glitch then costs a download |
| Fetch whenever the replay is wrong too, for as long as it takes | any size | Not built. A peer that stays divergent holds back its next mark meanwhile, so it is not removed within three checkpoints |
| **That, but only until the next mark is due** | whatever comes in about 3 s | A peer that stays divergent downloads one snapshot in vain |

**Measured.** 200 simulated races of 3 to 8 seats, 10 to 100 ms apart, with 0 to 200 kB of state and one fault at any time. Of the 118 with a big state and a glitch that repeats, the player was removed in 55 before, and in 1 after.
Of the rest, many glitched too near the finish to be removed. None of the 32 with a small state was removed, before or after. Every promise held in the 50 with a peer that stays divergent.

**What failed.** The first deadline was 30 frames before the second checkpoint after the wrong one. But marks are due 31 frames before it. So a divergent peer with 1 MiB on a
line of 1 Mbit/s stopped signing, was suspended, and was removed at frame 600 instead of 480. The deadline now comes from the roll's own rule.

The fetch is of the wrong checkpoint itself, and never of a newer one. A newer snapshot would stand for the peer's next mark, and so clear one that stays divergent.

**Left.** A state that can't be fetched in 3 s still costs a repeating glitch the race: today about 1 MiB, for which our own pacing is the limit.

## A round trip for small snapshots

`restarts-earn-the-bench` began to fail on 2 of 20 seeds with version 5's wider wire: one of four, 133 ms from the rest, was not back before its next restart. It looked like a shift of timing by the new cushion.
But each late life loaded its snapshot after 1.06 s where it had taken 0.80, which is one round trip: the snapshot had grown past one piece, so its hashes had to come first.
A snapshot of up to four pieces is now asked for together with its hashes. Those lives load after 0.64 to 0.99 s, and the longest time out on those seeds is 257 frames, for 357, and 254 on version 4.
Two unit tests that took the first request to be for hashes alone now serve only those, and demand the same.
