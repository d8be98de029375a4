# C2. `check` never ran a result's replay

**State:** fixed. **Found by:** a tester.

## How it showed

With an early form of the fix for W5, a quorum that left just before the line signed a result that `skidline replay` rejected, in 111 of 500 simulated races. The checker passed them all.

## Cause

A trace keeps one bit of each input, and no kart's finish. So only a replay can show that a ranking follows from the inputs, and the checker did not read those.

## Fix

`check/replay.rs` runs the honest seats' replays against the result, in `check`, `race`, `sim` and `search`. The simulator now always keeps them.

## Tests

`a_result_passes_only_if_the_replays_confirm_it` in `crates/lab/tests/check.rs`, and the rows `quorum-leaves-at-the-line` and `leave-just-before-the-line`.

## Cost

Each checked race is run once more, and its signatures are checked once more.
