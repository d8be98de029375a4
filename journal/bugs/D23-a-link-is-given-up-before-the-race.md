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

`a_link_that_was_cut_carries_again_before_its_race_is_given_up` in `webrtc/src/native/connection/tests.rs` cuts two real connections apart, on a feigned clock. With 40 checks, one that is cut for 40 s or more is silent
until the 63rd second, when SCTP next tries. With 75 it carries within a second of the cut's end, or within 7 s of one that lasted 37 to 47 s. The case above, run again by hand, gave all eight the result.

## Cost

A link whose other end has vanished is kept for 35 s longer. Browsers have their own limit, which we can't set, and were not tried.
