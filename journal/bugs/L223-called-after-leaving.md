# L223. A player was called after it had left the queue, and then barred

**State:** fixed. **Found by:** a tester.

## How it showed
It had raced within the hour, and a request of its own was still open as it left.

## Cause
Leaving wrote no mark over a ticket that had been called.

## Fix
A called ticket keeps the time of its key's last word. No request overrides a later one, in any state of the ticket.

## Tests
`one_who_has_raced_is_not_entered_by_a_request_from_before_it_left` in `crates/league/tests/service/queue.rs`.

## Cost
None.
