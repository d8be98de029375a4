# D4. A rival panics a seat's WebRTC, and a spectator kills a feed or stalls its racer

**State:** fixed, for native seats. **Found by:** a tester.

## How it showed

A seat that did not even race sent an offer with an `ice-ufrag` of 200 letters. The victim's WebRTC thread panicked, it heard nothing more, and the
verified result removed it. A spectator's answer did the same to a feed. A spectator that opened thousands of data channels made its racer stall for up to 30% and drop out.

## Cause

We took `str0m` to be safe against the other end. It has an `expect` on a long STUN username, and walks every stream at each poll. One task served all
links, and nothing started it again. The node's thread took the feed's lock in each beat.

## Fix

- `switchboard/sdp.rs` refuses a description that no honest peer writes, on both targets.
- `native/guard.rs` is the only way to an `Rtc`. A panic, a second channel, or more than an eighth of the time closes that connection and no other.
- A peer who breaks its link gets a new one four times, and then every 2 s.
- `watch/src/webrtc/hatch.rs` gives the feed's endpoint a thread of its own. The node only uses queues that never block.

## Tests

`a_rivals_offer_costs_no_seat` and `a_spectators_answer_costs_no_feed` in `.ci/strangers` fail on the last release. `native/connection/tests.rs` has the
panic and the second channel, `native/guard/tests.rs` the limit on time, and `switchboard/tests.rs` the offers and the redialling. Each was seen to fail without its fix, but for the guard's own. No test shows the hatch by itself.
By hand, a spectator that opened channels lost its link and caused no stall, and one that wrote to unopened streams lost it after 5,700.

## Cost

A thread for each racer who feeds, and up to a beat before a spectator's ask is read. A game must not be built with `panic = "abort"`.

## What failed

The first fix caught only some calls, and counted only channels that were opened. A stream that is written to and never opened makes no event, and costs
as much. Hence the limit on time. It is by the wall clock, so each call counts for at most 1 ms, or a busy machine would close honest links.

A racer in a browser leaves all this to the browser, and was not attacked.
