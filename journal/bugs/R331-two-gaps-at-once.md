# R331. Two lines with gaps at once freeze everyone

**State:** open. **Found by:** a review.

## How it showed
Two gaps of 300 ms froze bystanders for 250 to 320 ms. Beside two recorded phone lines it was 2.7 s at worst.

## Cause
A drop needs every juror's verdict, so two silent seats need a strike.

## What was done
[drops](../drops.md) has a design, which is not built here.

## Tests
`two_gaps_at_once_freeze_nobody_else` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
