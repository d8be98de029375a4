# W12. A divergent seat that stayed suspended was never removed

**State:** fixed. **Found by:** a review.

## How it showed
It was wrong at nine checkpoints running, and ended with the result.

## Cause
Only the marks of racing seats were compared.

## Fix
Marks say when a suspended seat's last two votes since its suspension had the certified inputs and another state, and a quorum of those removes it. A seat signs a second vote on
frames that it only watched once the first has turned out right, or it has loaded a snapshot. That a dead seat is let back in after a standstill is [X8](X-no-fix.md).

## Tests
The W12 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
A seat that catches up over several checkpoints votes on fewer of them. If it skips the last frame's, the finish waits about 2 s.

## What failed
The first version removed a seat for **one** glitch and a cut of 3 s, which made two wrong votes. Not signing a vote that is *known* to be wrong was not enough: a tester had the seat removed in 5 of 5 real races, even after it had
repaired itself. Counting the votes of a seat that was racing did the same.
