# R329. With the server dead, a seat that reloads is removed

**State:** open. **Found by:** a review.

## How it showed
The introducer was killed after the start, and a guest by the link was restarted at once. It was removed, though every rival could be reached. A spectator whose feed dies then has no other either.

## Cause
A WebRTC link begins with an offer and an answer, and only the introducer carries those.

## What was done
No fix was built. To pass letters over open links would mend one link that breaks, but a restarted seat has none, and a tab can take no call that it has not been told of by letter.
So it takes a second server, and no other may be contacted unasked. A host's own server is started again within a second while the host's first process lives.

## Tests
`a_guest_by_the_link_who_restarts_gets_back_in_with_the_server_dead` in `.ci/strangers` is expected to fail.

## Cost
None.
