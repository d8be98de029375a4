# R407. With the server dead, a pause of 35 s ends a browser's link for good

**State:** open. **Found by:** a tester.

## How it showed
In a duel with a Firefox tab the server died after the start, and the rival was then paused for 35 s. There was no result, though a race outlasts either fault alone.

## Cause
A browser gives a link up after 30 s without an answer, as RFC 7675 demands, and a page has no setting for that. A new link takes an offer and an answer, and only the server can carry those.

## What was done
No fix was tried. [Letters over other links](R329-no-server-no-new-link.md) would not help a duel, which has no other. A second introducer would.

## Tests
`a_link_that_is_given_up_comes_back_with_no_introducer` in `crates/webrtc/src/switchboard/tests.rs` is expected to fail.

## Cost
None.
