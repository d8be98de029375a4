# W503. A racer showed a spectator false frames for a whole race

**State:** fixed. **Found by:** a tester.

## How it showed
It sent only the newest true certificate, and then other inputs under its own key. 1,800 frames were shown, where four checkpoints are promised, in 3 of 3.

## Cause
The bound went by the newest certificate that had been received, or by the result, and not by one that the spectator's own state had matched.

## What was done
No frame is shown over four intervals beyond the last match. The spectator then gives up its state, and asks for a snapshot. A spectator that has stopped at that bound asks its next feed for the certificate there.

## Tests
`a_late_certificate_buys_a_racer_no_more_false_frames` in `crates/watch/tests/watch/lies.rs`. Without the fix it strays until frame 1,200.

## Cost
If an honest feed skips four certificates running, its spectators jump ahead to a snapshot.
