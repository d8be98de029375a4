# R662. Native seats leaked TURN allocations, until nobody had a relay

**State:** fixed. **Found by:** a tester.

## How it showed
Eight players behind symmetric routers had a quota of 24. After two races all of it was taken, and a third had no result.

## Cause
An endpoint never gave its allocation back, and a server keeps one for ten minutes. The endpoint that offers a replay after each race took one too, though nobody asked.

## Fix
An endpoint asks for a relay only once it dials, and deletes it as it is dropped (`crates/webrtc/src/native/sockets.rs`). A crash still leaves one.
At first the request was lost if another had just gone, since the client spaces them out.

## Tests
`an_endpoint_that_is_dropped_gives_its_relay_back` in `native/sockets/tests.rs`. The tester's three races now each have a result.

## Cost
A first link through TURN opens two round trips to that server later.
