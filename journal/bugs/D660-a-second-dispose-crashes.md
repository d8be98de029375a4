# D660. In C#, a second `Dispose` or `Abandon` crashed the process

**State:** fixed. **Found by:** a tester.

## How it showed
One thread was leaving in `Dispose`, and another called `Abandon` or `Dispose`. Mono died with SIGSEGV in 6 runs of 6, which cost the result wherever the leaver was needed.

## Cause
The library forgot the handle before the leave, so the second call was told that there is no such peer. The binding took that for a peer that it had freed itself, and freed the callbacks that the first thread was still running.

## Fix
A peer is busy until its free has returned (`crates/c/src/handles.rs`). Only the call that has freed a peer frees its callbacks.
Another tester then crashed Mono with `Dispose` just as `DisposeInBackground` started its thread, and hung a game that called it on that thread. The thread is now joined only once it has started, and never by itself.
A review found that `DisposeInBackground` still tested for that thread, and gave up the handle, outside the lock. Two calls could each start one, and `Dispose` then waited for the wrong one. All of that is now under the lock.
A tester had a transport call `Dispose` on the library's thread, which waited for the leaver, and that for it. The library is now asked first, and says `Busy`.

What a game threw as it left was kept and never thrown, and its half-stepped state was run on and voted with. Now its next ranking is one that no race has, which stops the peer, and `Dispose` throws what no other call has.
At first any exception stopped it, and a tester had one failed `Send` cost a duel its result. Now only those of the callbacks that make what is signed do. `DisposingLeavesPolitely` has that case.

## Tests
`APeerIsBusyWhileItIsDisposedOf` in `crates/c/tests/Misuse.cs`. The tester's case now gives `Busy` and a result, for both calls.
`AGameThatDisposesOfItsLeaverDoesNotWaitForItself` has the hang. The crash at the thread's start has no test that does not hang on luck.
`ThreadsThatDisposeInTheBackgroundAtOnceShareOneLeaver`, `ATransportThatDisposesOfItsLeaverIsToldThatItIsBusy` and `WhatAGameThrowsAsItLeavesComesBackOnce` have the rest.

## Cost
`Dispose` can throw, once the peer is gone. When a game throws, the library may also print that its ranking lacks a seat.
