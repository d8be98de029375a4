# R31. Steady seats were struck for a stall that was long over

**State:** fixed. **Found by:** the search.

## How it showed
Two seats were put out for 6 frames, almost 2 s after their links had come back.

## Cause
Four seats had complained of them while they were cut off, which was one too few. A fifth then came back from a cut of its own, far behind. Its backlog came unevenly, so it complained
of the same two, at the same checkpoint. It already believed the next certificate.

## Fix
A peer that is behind a certificate that it believes complains of no input (`policy/halting.rs::lost`). A quorum has come past that frame.

## Tests
The R31 row of `crates/lab/tests/bugs/table.rs`: flagged on 10 seeds of 20 before, and on none now.

## Cost
None that was measured.

## What failed
The search found a second way: a removal made the quorum smaller, and so completed complaints from 7 s before (`old-complaints-and-a-smaller-quorum`, 8 seeds of 8). A removal now completes only those of the present checkpoint.
That left a stall that ended since that checkpoint: `fresh-complaints-and-a-smaller-quorum`, on 8 seeds of 8. Such complaints are now completed only by a voter that is stalled, at the removal or at any later beat: 0 of 20.
At first any stalled peer did so, and the leaver itself, whose frames had stopped, named both seats. A second stall in the same interval can still complete them.
