# L463. Behind nginx, one client's refused bodies took every copy from everyone

**State:** fixed. **Found by:** a tester.

## How it showed
An honest result got 502 in 358 of 396 tries.

## Cause
A copy closed with the body unread. That resets the connection, and nginx counted it against the copy.

## Fix
The rest is read for up to 10 s before the connection is closed. The documented block has `max_fails=0`.

## Tests
`one_who_sends_all_of_a_refused_body_before_it_reads_gets_the_refusal` in `crates/league/tests/service/slow.rs`.

## Cost
Such a sender keeps its connection for that long.
