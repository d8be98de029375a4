# W30. A divergent seat's wrong mark was cleared by the snapshot that it loaded

**State:** fixed. **Found by:** the search.

## How it showed
The physics of one of eight was wrong for good, and it ran about 130 ms behind the rest. It raced through four wrong checkpoints before it was removed, in 3 of 8 simulated races. The last release does not have it.

## Cause
A seat with a wrong mark holds back its next vote while that state is disputed, so that [one glitch](W15-one-glitch-and-a-liar.md) makes no second. It did so even after it had repaired the first.
A seat that is behind has the others' votes before its own is due. So it waited, the certificate came before its rerun was through, and the snapshot that it then loaded stood as its mark.

## Fix
It holds back a vote only while the fault that made its wrong mark can still be in its state (`policy/diagnosis.rs::is_still_marked`).

## Tests
The W30 row of `crates/lab/tests/bugs/table.rs`.

## Cost
Two glitches in successive intervals remove a seat that runs behind, as they do any other.
