# R1080. In C#, a failed send made a polite leave a crash

**State:** fixed. **Found by:** a tester.

## How it showed
A duellist's transport threw once, just before or after it left. `Dispose` then stopped the peer at once, and its rival had no result, in 5 of 5.

## Cause
Any exception was taken to mean that the state could be half stepped. Only those of the physics and the ranking can. An earlier fix had told the two apart only for what is thrown once `Dispose` has begun.

## Fix
`Dispose` and `DisposeInBackground` abandon a peer only if its state may be spoiled, or if `Refresh` has thrown and the game has not called `Leave`.

## What failed
At first only a spoiled peer was abandoned. A tester had a socket die for good, and the game dispose of its peer and join again on a new one. `Dispose` then took a minute to leave, and the seat was lost, in 2 of 2.
Another found that `DisposeInBackground` still began to leave before it abandoned, which lost the seat in 2 of about 35 rejoins. It no longer does. That takes a race between two threads, and has no test.

## Tests
`APeerWhoseSendHasFailedLeavesPolitely` and `APeerThatHasThrownAndHasNotLeftMakesWayForTheNext`, in `crates/c/tests/Misuse.cs`.

## Cost
A player who leaves with a transport that has failed for good waits as [a deaf leaver](R272-a-deaf-leaver-waits-a-minute.md) does. `Abandon` still stops at once.
