# L9. A player who was cut off at the start was told that the race was called off, and was rated last

**State:** fixed. **Found by:** a tester.

## How it showed
A player's line was down from 3 s to 11.6 s after the call. The rest had started, with that seat in the start. At 11 s its client called the race off, and never rejoined.

## Cause
"I have seen no start" was taken for "there is none". A start can be ruled until `start_by`, and its seats then have the whole rejoin window.

## Fix
`Client::by_own_clock` calls a race off only after the rejoin window too.

## Tests
`a_race_is_not_called_off_while_a_seat_could_still_come_back_to_it` in `crates/league/tests/service/queue.rs`.

## Cost
A race that too few came to is called off after about 21 s, and not 11. A game with a longer window than the default must add the difference.
