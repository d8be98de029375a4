# D28. A guest who crashed in the last race is kept from the next lobby for a minute

**State:** fixed. **Found by:** a tester.

## How it showed
A guest was killed in the first race of a ticket, and came back while the host waited for it in the second lobby. It tried to rejoin the first for 60 s, and wrote a record of abandonment of it.

## Cause
A crash leaves no note that a race is over, and a rejoiner never asked the host.

## Fix
A guest, native or in a page, always rejoins its race. If no seat has told it of the start in 7 s, it also knocks at the host's lobby. It leaves the race once the host has told of a newer one
and none has in 3 s more (`crates/lobby/src/lookout.rs`). If the newer race has begun, it is told so then.

## Tests
`a_guest_that_crashed_long_ago_is_not_kept_in_a_race_that_is_over` in `.ci/strangers`, and `late_tab` in `.ci/browsers`.

## Cost
Such a guest is in the next lobby after 10 s.

## What failed
The first fix asked the host once, before it rejoined, if its files were old. That brought [D45](D45-a-rejoiner-walks-out.md) and left [D46](D46-host-on-the-result-screen.md).
The second took any seat that was in touch for a sign of the race, so two late guests kept each other in it.
The third left after 6 s, when its race might still have kept its seat: `a_rejoiner_stays_for_as_long_as_its_race_keeps_its_seat` in `crates/lobby/src/room/tests.rs`.
