# D9. A game with no vsync, or a `free` from a callback, hangs its player

**State:** fixed. **Found by:** a review.

## How it showed

- The README's loop, with a `draw` that waits for no display, never ended, and took 100 MB a second.
- In C, `skidline_peer_free` from a transport's callback never returned, and `skidline_peer_abandon` panicked.

## Cause

- The node read orders until there were none, and a game can send them faster than that. So it never ticked again.
- A free was refused only while the peer's lock was held. A transport's callback runs on the library's thread with no lock, and the free then waited for that very thread.

## Fix

- A refresh waits until 100 µs after the last, and the node takes 4,096 orders at most between two ticks.
- Any call on a peer from inside a transport's callback is `BUSY`.

## Tests

`a_game_may_refresh_at_any_rate` in `crates/net/tests/limits.rs`, and `crates/c/tests/callbacks.c`.

## Cost

A game gets at most 10,000 refreshes a second.
