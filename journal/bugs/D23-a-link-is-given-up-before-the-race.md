# D23. WebRTC gives a link up after 40 s, and a race now waits for 60

**State:** fixed. **Found by:** a tester.

## How it showed

Eight players met by a link, and the introducer died. Four of them were then cut off for 42 s. The line came back while all eight still waited, but no link did, and nobody had a result.
The last release gave such a race up after 30 s anyway, so this only kept W2's longer wait from being of use.

## Cause

ICE checked a silent path 40 times, a second apart, which had outlasted the old wait. With the introducer gone, a link that is given up is never made again.

## Fix

It checks 75 times.

## Tests

`a_silent_path_is_checked_for_longer_than_a_race_waits` in `webrtc/src/native/connection/tests.rs`. It only compares the two numbers. The case above, run again by hand, gave all eight the result.

## Cost

A link whose other end has vanished is kept for 35 s longer. Browsers have their own limit, which we can't set, and were not tried.
