# D660. In C#, a second `Dispose` or `Abandon` crashed the process

**State:** fixed. **Found by:** a tester.

## How it showed
One thread was leaving in `Dispose`, and another called `Abandon` or `Dispose`. Mono died with SIGSEGV in 6 runs of 6, which cost the result wherever the leaver was needed.

## Cause
The library forgot the handle before the leave, so the second call was told that there is no such peer. The binding took that for a peer that it had freed itself, and freed the callbacks that the first thread was still running.

## Fix
A peer is busy until its free has returned (`crates/c/src/handles.rs`). Only the call that has freed a peer frees its callbacks.
Another tester then crashed Mono with `Dispose` just as `DisposeInBackground` started its thread, and hung a game that called it on that thread. The thread is now joined only once it has started, and never by itself.

## Tests
`APeerIsBusyWhileItIsDisposedOf` in `crates/c/tests/Misuse.cs`. The tester's case now gives `Busy` and a result, for both calls.
`AGameThatDisposesOfItsLeaverDoesNotWaitForItself` has the hang. The crash at the thread's start has no test that does not hang on luck.

## Cost
None.

## Left to try
By reading, a `Dispose` on another thread just as `DisposeInBackground` begins can return without waiting.
