# R1006. One leave and one glitch leave three with no result

**State:** fixed. **Found by:** a tester. The last release did not have it.

## How it showed
One of three quit while it was out, and was removed just after the last frame. Another had one glitch after the last checkpoint, and never repaired it. Both who stayed ended `no_quorum`.

## Cause
A peer whose rerun has come to another state waits for a certificate until its clock is 30 frames past that frame (`policy/diagnosis.rs::refuted_at`). That took it that the clock runs on after the finish.
Since [W46](W46-a-liar-keeps-an-absent-seat.md) the leaver is brought back at the finish. The log removes it and it goes, while the roll still waits for its inputs. The log then has a duel, whose clock stops under 30 frames past the last.

## What was done
After the last frame a duellist repairs at once. It has nothing to wait for, since a duel has no certificate without its vote.
Larger races still wait: their clocks run on for 60 frames, and a certificate may come.

## Tests
The R1006 row of `crates/lab/tests/bugs/table.rs`, which had no result on 6 seeds of 6. The checker alone would not have shown it: it puts that ending down to W24.

## Cost
None.
