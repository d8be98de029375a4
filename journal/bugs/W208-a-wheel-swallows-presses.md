# W208. A busy button swallowed the others' presses

**State:** fixed. **Found by:** a tester.

## How it showed
With a mouse wheel on one bit at 40 notches a second, 0 to 2 of 36 taps of another button were signed.

## Cause
A full queue threw its last reading away whole.

## What was done
The changes of that reading move up the queue, bit by bit, into frames in which that button has none (`proxy/controls.rs::move_up`).
To carry them into the next reading would lose its release. A queue for each button would lose the order of presses in a stall.

A press takes a frame and so does its release, so no rule signs over 30 a second of one button. One that was more than 4 changes ahead of the frames by itself, or 32 in a stall, lost presses of its own.
Those are now counted, and signed as taps once that button is up and at rest. A longer queue would have put off every later press and hold by as much.

## Tests
`every_tap_counts_beside_a_wheel_that_is_faster_than_the_frames` counts the taps that the rival settles: 21 of 36 before, and now all. Also `a_button_that_changes_faster_than_the_frames_costs_the_others_no_press`. `a_button_that_is_faster_than_the_frames_loses_no_press_of_its_own` and `presses_that_come_late_are_all_signed_and_break_no_hold` show the rest.

## Cost
While the queue is full, a press can share a frame with one of another button that came before it, or pass it. Taps that are owed come late, 30 in a second: a wheel that turns at 40 a second for 3 s goes on for 1 s more.
