# W19. A process that had been replaced took the seat back

**State:** fixed in part. **Found by:** a tester.

## How it showed
A player was paused, launched again, and raced on. The old process woke. At the new one's first blip the log admitted the old one again, and closing that ranked the player last.

## Cause
Any process that was not admitted asked for the next term, and a request was granted whenever the seat's stream stopped, however old it was.

## Fix
A process that has had a term never asks again. It ends with `Obstacle::Replaced`. A request is proposed only while its maker is heard, so that one which has died since puts no live process out.

## Tests
`a_process_that_was_replaced_ends_and_does_not_ask_for_the_seat_back` and `the_request_of_a_process_that_has_died_since_puts_no_live_one_out` in `crates/sync/src/node/tests/ending.rs`.
`a_request_that_a_liar_has_held_back_puts_no_live_process_out` there is expected to fail. It shows the admission being proposed, and no whole race.

## Cost
If the new process dies too, waking the old one no longer helps: the player has to launch a third. By reading, a liar that holds back the request of a second launch which was closed at once can end the first process with it. The old one signs a record of abandonment, which the result overrides.
A second launch beside a process that still races gets the seat at that one's first blip. The later launch wins, and the earlier says so.

## What failed
Another tester closed such a second launch at once. It stayed on as a leaver, got the seat at a blip, and the player was ranked last. A leaver that is not admitted now goes after 2 s if the log has its seat as racing
(`a_second_launch_that_is_closed_does_not_stay_beside_a_process_that_races`). A first life that wakes to find another in its seat counts as replaced too.
