# W621. A witness that crashed took the second input with it

**State:** fixed, if it comes back with its disk. The rest is [X6](X-no-fix.md). **Found by:** a review.

## How it showed
One seat of eight was shown another input than the rest while it could send nothing, and was then killed and restarted. 10 of 10 simulated races finished, and nobody was convicted.

## Cause
The two halves of a fork had to meet in one process's memory. The replay had only settled frames, and a misled seat never settles the forked one.

## Fix
A proof goes into the replay at once, and so does all that a peer holds while its frames don't stand (`replay/writer.rs`). The next process reads the end of the file, checks those claims, and takes them as [loose](W27-a-fork-while-suspended.md) (`Node::recall_replay`).

## What is left
A witness that dies within about half a second of the second input, loses its disk, or is back too late to be admitted, has no half to show or nobody to show it to. A reloaded tab recalls nothing.
A claim that only came late, and so never counted, is not in the replay. It is lost if its witness dies before its sheet has gone.
No rule closes the first half second: no disk may hold up the race, and a datagram whose reader dies before it has written or sent anything is the same as one that was lost.

## What failed
On paper: to show the recalled claims themselves would take 400 kbit/s at every restart. To write a proof as two claims would let a cheater cut short what `replay` confirms of its void, by forking an old frame.
`skidline race` took the replay off a killed seat's disk, so there the fix did nothing at first, in 3 of 3.

## Tests
The row `the-only-witness-crashes` of `crates/lab/tests/bugs/table.rs`, and `a_proof_is_in_the_replay_at_once_and_the_next_process_hands_it_on` in `crates/sync/src/node/tests/forks.rs`. The model `fork` has a witness that crashes, and the mutant `nothing_recalled`.

## Cost
A replay has a new kind of line, and the claims of a stall twice. A restarted peer checks up to 256 signatures more, four in a beat, and sends their sheets.
