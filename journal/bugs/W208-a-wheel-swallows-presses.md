# W208. A busy button swallowed the others' presses

**State:** fixed, but for one button at over 30 presses a second. **Found by:** a tester.

## How it showed
With a mouse wheel on one bit at 40 notches a second, 0 to 2 of 36 taps of another button were signed.

## Cause
A full queue threw its last reading away whole.

## What was done
The changes of that reading move up the queue, bit by bit, into frames in which that button has none (`proxy/controls.rs::move_up`).
To carry them into the next reading would lose its release. A queue for each button would lose the order of presses in a stall.

## What is left
A press takes a frame and so does its release, so no rule signs over 30 a second of one button. One that is more than 4 changes ahead of the frames by itself, or 32 in a stall, loses presses of its own, and the game is not told.

## Tests
`every_tap_counts_beside_a_wheel_that_is_faster_than_the_frames` counts the taps that the rival settles: 21 of 36 before, and now all. Also `a_button_that_changes_faster_than_the_frames_costs_the_others_no_press`. For what is left, `a_button_that_is_faster_than_the_frames_loses_no_press_of_its_own` is expected to fail.

## Cost
While the queue is full, a press can share a frame with one of another button that came before it, or pass it.
