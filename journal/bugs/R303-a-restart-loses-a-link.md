# R303. Among three, a restarted seat that loses a link costs the result

**State:** fixed, unless the link is cut both ways. **Found by:** the search.

## How it showed
No result in 48 of 48. Version 4 finished 9 of 16.

## Cause
A circle. The new process may not halt without the silent seat's word, so that seat can't be struck. Its own new process needs the first one's vote, which waits for the strike.

## What was done
A process that may not halt takes a quorum's naming for the strike, if the one that asks has signed a presence at the newest height (`policy/proposals.rs::cannot_strike`). Halts and words are as they were.
That lets a launch which has since died replace a process that is paused and named. It was left out until [such a process could ask again](W19-a-replaced-process-takes-the-seat-back.md). Letting one voter do gave no result.

## Tests
The R303 rows of `crates/lab/tests/bugs/table.rs`.

## Cost
None that was measured.
