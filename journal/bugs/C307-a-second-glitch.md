# C307. `check` flagged a race in which one seat has two glitches

**State:** fixed. **Found by:** a tester.

## How it showed
Under promise 1, in 6 of 6. The state that differs is that seat's own, in its second glitch.

## Cause
A false alarm. The checker knew a glitch that repeats by the first wrong state. The second struck a state that was wrong already, so a snapshot from between the two was taken for the end of both.

## What was done
Each such glitch is dated by the next frame that is shown, and outlasts the load of any earlier one (`check/state.rs::spoiled`).

## Tests
`a_second_glitch_spoils_only_its_own_seats_state` in `crates/lab/tests/check.rs`. Also the C307 row of `crates/lab/tests/bugs/table.rs`.

## Cost
None.
