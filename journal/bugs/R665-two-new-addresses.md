# R665. With the server dead, two new addresses in a few seconds removed a guest by the link

**State:** fixed. **Found by:** a tester.

## How it showed
A native guest moved twice, 4 s apart, and was removed in 4 races of 17. After one move it was out for 8 s.

## Cause
SCTP's clock is put forward when a silence ends, so that it resends at once. Any check by any path was taken for that end, while this end still sent on the dead one. So the resend was lost, and SCTP then waited twice as long.

## Fix
The clock is put forward only once the path that this end sends on is heard, or ICE has had half a second to choose another. [Since then](../join/transports.md) `native/paths.rs` chooses the path itself, and needs neither rule.
That left a case of 14 s, in which ICE chose the address in between. So every other address that the other end was heard from is given up too.
On a virtual clock the worst of 40 cases is now silent for 4.8 s after the second move, where it was 22.8. Two other rules for the leap did no better than the old: to go by the other end's data too, and to leave out the half second.
Each move still takes 3 to 5 s, so a third can cost the seat.

## Tests
`a_link_follows_an_end_that_moves_again_before_it_is_found` in `native/connection/tests.rs`.

## Cost
Where there are several paths, the end of an outage can be noticed a second later.
