# L881. A hearing that ended just after the proxy had died rated the race by its quitter's record

**State:** fixed. **Found by:** a tester. It is what was left of [L219](L219-a-league-that-is-cut-off.md).

## How it showed
The proxy died for 100 s, and three of four finished and could not hand in. 22 s into that the hearing ended, in 3 of 3. Once the signed winner was rated last.

## Cause
A copy can tell a quiet time from a cut only after 30 s, and took those 30 s for time in which it could be reached.

## Fix
A hearing with a silent seat ends only at a copy that has had a request since it was due. After a cut, that request has the outage noted first.

A copy notes that it is up only from its first request, and until 27 s after its last. So any 30 s with no request leave a gap of 3 s, whatever starts in them.

## What failed
At first a copy's start passed for a request. A tester restarted one behind the dead proxy, and had the wrong rating in 3 of 3.
Then a copy still noted that it was up for 30 s from its start, which could hide a cut of under a minute. And its notes went on for all of the 30 s, so a tester's cut of 32 s left too short a gap, in 3 of 3.

## Tests
`a_copys_start_is_no_request`, `a_start_amid_a_cut_hides_no_outage` and `the_shortest_quiet_time_leaves_a_gap` in `crates/league/src/uptime/tests.rs`.
`a_hearing_with_a_silent_seat_ends_only_once_a_request_has_come_after_it` in `crates/league/tests/service/abandoned.rs`.

## Cost
In a quiet league such a hearing lasts until the next request. If that is over 30 s after the last, it is an outage, as it is at any other time of a hearing.
A restart of the only copy is an outage if its first request comes over 3 s after the last note, however soon it is up again.
