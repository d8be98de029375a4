# Aborts in QUIC's library

## The problem

`noq` runs a connection under a lock. If it panics there, a destructor takes the poisoned lock and panics too, and that aborts the process. No `catch_unwind` can stop it, so the guard that [WebRTC has](bugs/D4-rival-panics-webrtc.md) is not to be had.
Four such panics were reached: [one by a hello](bugs/D201-one-hello-aborts-a-player.md), [two by lost paths](bugs/D202-a-new-address-crashes-rivals.md), and [one by a late confirmation](bugs/D400-a-late-confirmation-aborts-a-player.md). Version 1.7 has the same code as 1.6 for all.

## Options

| | |
|---|---|
| **Keep to the usual acknowledgements** | ends three of the four, and [a flood](bugs/D236-quic-floods-a-clean-uplink.md) |
| **Close a connection that loses its first path unconfirmed** | ends the fourth |
| Keep [fewer acknowledgements](nat.md#fewer-acknowledgements), turn batches off, and close a connection with no path | built first: 0 aborts in 400 runs at 30% loss. It left the hello and the flood, which nobody had seen yet |
| A patched copy of `noq` | each cause is a line there, but cargo's `[patch]` does not reach a game that depends on us |
| A path selector that waits for the confirmation | iroh offers one only as an unstable feature, and the other end can close the path too |
