# L1021. On SQLite, the reading of a long queue kept every batch waiting

**State:** fixed. **Found by:** a review, which ran the service's tests many times on a busy machine.

## How it showed
`old_tickets_that_match_nobody_do_not_keep_the_rest_from_racing` got 503 in 5 runs of 10 on SQLite, and never on PostgreSQL. The log said that nonces, looks and notes of uptime had timed out waiting for a connection.

## Cause
The league was wrong. Ten times a second the matcher reads up to 10,000 tickets, and did so through the one connection that a copy on SQLite has for its batches.
Each row passes between two threads, so on a busy machine that took longer than the 3 s for which a batch waits. A player's failed batch is an outage too.

## Fix
On SQLite the queue is read through a connection of its own. A reader keeps no writer waiting there.

## Tests
That test, as it was, and `no_batch_waits_for_a_scan` in `crates/league/src/database/tests.rs`.

## Cost
One more connection to the file. PostgreSQL has as many as before.
