# L19. On SQLite, matching a long queue kept requests waiting until they failed

**State:** fixed. **Found by:** a tester.

## How it showed
On a machine with six times the work that it had cores for, `old_tickets_that_match_nobody_do_not_keep_the_rest_from_racing` got a 503 in about seven runs of ten.

## Cause
Each round of matching held SQLite's one lock for writing while it read and sorted up to 10,000 tickets, and two copies took turns at that.

## Fix
On SQLite the queue is read and matched with no lock. The transaction that makes the races already checks each ticket again.

## Tests
That one, in `crates/league/tests/service/queue.rs`. It showed the bug only on an overloaded machine.

## Cost
None known.
