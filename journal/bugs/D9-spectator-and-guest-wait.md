# D9. A spectator or a guest waits for ever

**State:** fixed. **Found by:** a tester.

## How it showed

- A spectator that had given up, with its window open, kept the one that it fed waiting. So did a feed that only said that it was full.
- With a `follow` link a spectator waited on after the host and the server had gone.
- A guest that was paused while the lobby changed over 64 times stayed "In the lobby" for good.

## Cause

Any answer of a link's feed was taken for a sign that frames would come. The `Usher` had no end. The guest queued every notice, and took a full queue for the end of its work.

## Fix

A spectator that has given up sends nothing. Any spectator gives up after 190 s with no new frame, which outlasts the longest hold. The `Usher` waits 30 s for the
introducer and half an hour for a race. A guest keeps only the newest notice.

## Tests

`watch/tests/watch/waits.rs` and `watch/src/webrtc/tests.rs`. `a_guest_that_is_paused_in_a_busy_lobby_gets_its_seat` in `.ci/strangers` fails on the last release.

## Cost

A follower who comes over half an hour early has to open the link again. Spectators who each hold back what they pass on can't add up to over 190 s.
A guest still waits for as long as a live host keeps its lobby open.
