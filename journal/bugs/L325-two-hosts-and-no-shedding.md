# L325. A database can't be named by two hosts, and no load is shed after an outage

**State:** fixed. A URL may list several hosts, and the gate turns requests away while too many wait. **Found by:** a review.

## How it showed, and its cause
The driver refuses a URL with two hosts, so a failover needs an address that moves. After an outage a copy takes every waiting request at once. And a copy that is cut off with the turn to match holds up the others for 3 s.

## What was tried
Nothing. That turn is shorter since [L464](L464-a-paused-copy-on-a-unix-socket.md).

## Tests
`a_database_may_be_named_by_two_hosts` in `crates/league/tests/service/known_issues.rs` is expected to fail. The other two have none.
