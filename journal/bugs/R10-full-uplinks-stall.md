# R10. A full uplink now stalls the race

**State:** open. **Found by:** the tests.

## How it showed
With three liars who ask for everything, a far race stalls 4.9%, where it stalled none. Nearly all of it is in the 3 s after they begin. Uplinks of 320 or 500 kbit/s stall more too: `thin-far-uplinks` by 57%, where it was 19%, and it is then flagged for seats that are dead and not removed.

## Cause
It is a cost of [W4](W4-settled-frames-undone.md). A frame now waits for the others' words, which queue behind whatever fills their lines, and the cushion grows by under a frame a second. A report in every beat takes more of a thin line.

## What was tried
Sending old inputs and pieces to a racer only at beats changed nothing (4.4%). A cushion that jumps when it keeps being passed gave 3.5%, against the test's 2%. Neither was kept.

## Tests
`asking_for_everything_overfills_no_uplink` in `crates/lab/tests/liars/attacks.rs`, with its limit unchanged, is expected to fail. So is R10 in `crates/lab/tests/bugs/known_issues.rs`.

## Cost
None.
