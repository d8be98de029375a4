# R404. One failed lookup leaves a native seat without STUN and TURN for good

**State:** fixed. **Found by:** a tester.

## How it showed
Names could not be looked up for 2 s as a guest joined. In a race that began 20 s later it had no link, and was ranked last.

## Cause
The servers were looked up once for each connection to the introducer, one after another, and a failure was final.

## Fix
Each has a task of its own, which tries every 2 s until it has an address (`crates/webrtc/src/native.rs`). A server that moves later is still found only with the next connection to the introducer.

## Tests
`a_stun_server_is_found_once_its_name_can_be_looked_up` in `.ci/strangers`.

## Cost
A lookup every 2 s for a name that has no IPv4 address.
