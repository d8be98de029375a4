# D244. In C#, a broken peer was not disposed of

**State:** fixed. **Found by:** a tester.

## How it showed
After a bad ranking, `DisposeInBackground` threw `Broken`, and the library's thread went on calling the transport 1,000 times a second.

## Cause
It began by leaving, which a broken peer refuses. `Dispose` likewise kept its handle and callbacks if the game broke as it left.

## Fix
A peer that can't leave is abandoned. The binding lets go of a peer whenever the library has.

## Tests
`ABrokenPeerIsDisposedOfInTheBackground`, in `crates/c/tests/Misuse.cs`.

## Cost
None.
