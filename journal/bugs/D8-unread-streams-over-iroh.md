# D8. A stranger fills the memory of anyone who races over iroh

**State:** fixed. **Found by:** a review.

## How it showed

A key that was in no roster connected, and wrote to 200 streams. The racer went from 20 MB to 268 MB with one such connection, and kept it.

## Cause

A race uses only datagrams, so nobody thought of streams. QUIC's defaults allow 200 of them, with 1.25 MB each and no limit for the connection.

## Fix

A connection may leave 256 KiB unread (`crates/iroh/src/quic.rs`). The lobby's backlog holds 16 connections.

## Tests

`crates/iroh/tests/unread_streams.rs` counts the bytes that the racer agrees to keep.

## Cost

A lobby's stream carries at most 256 KiB in a round trip, far more than it needs.
