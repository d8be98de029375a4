# D28. A guest who crashed in the last race is kept from the next lobby for a minute

**State:** fixed, but for a guest that comes back during the next race, or in a page. **Found by:** a tester.

## How it showed

A guest was killed in the first race of a ticket, and came back while the host waited for it in the second lobby. It tried to rejoin the first for 60 s, and wrote a record of abandonment of it.

## Cause

A crash leaves no note that a race is over, and a rejoiner never asked the host.

## Fix

A native guest that has written nothing for a rejoin window asks the host first. It goes back to the old race unless it is let into a newer lobby within 2 s.
One that comes back while the second race is already running, or a page, still tries the old race, and is told within the stated minute.

## Tests

`a_guest_that_crashed_long_ago_rejoins_only_a_race_that_the_host_has_not_left` in `.ci/strangers`.
It restarts the guest up to five times, and passes if one of them gets into the second race, since a busy host may not answer within the 2 s.
So it would miss a guest that goes wrong only now and then. No test shows the late guest or the page.

## Cost

If a race has stood still for 10 s and its host is gone, a rejoin takes 2 s longer.
