# R1080. In C#, a failed send made a polite leave a crash

**State:** fixed. **Found by:** a tester.

## How it showed
A duellist's transport threw once, just before or after it left. `Dispose` then stopped the peer at once, and its rival had no result, in 5 of 5.

## Cause
Any exception was taken to mean that the state could be half stepped. Only those of the physics and the ranking can. An earlier fix had told the two apart only for what is thrown once `Dispose` has begun.

## Fix
`Dispose` and `DisposeInBackground` abandon only a peer whose state may be spoiled.

## Tests
`APeerWhoseSendHasFailedLeavesPolitely`, in `crates/c/tests/Misuse.cs`.

## Cost
With a transport that has failed for good, `Dispose` in mid-race waits as [a deaf leaver](R272-a-deaf-leaver-waits-a-minute.md) does. `Abandon` still stops at once.
