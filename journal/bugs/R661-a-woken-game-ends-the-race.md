# R661. A frozen game that woke marked the race over for the launch that had replaced it

**State:** fixed. **Found by:** a tester.

## How it showed
A game froze, a second `join` took its seat, and the first woke. When the second then crashed, a third `join` waited for the next race, and the player was removed.

## Cause
Any ending of a process was taken for the end of the race for its seat.

## Fix
A process that was replaced leaves no such note, and goes to no next race, with a ticket or in a league (`crates/online/src/race.rs::Exit`).

## Tests
`a_frozen_guest_that_wakes_ends_no_race_for_the_launch_that_replaced_it` in `.ci/strangers`.

## Cost
None.
