# R331. Two lines with gaps at once freeze everyone

**State:** fixed in version 7. **Found by:** a review.

## How it showed
Two gaps of 300 ms froze bystanders for 250 to 320 ms. Beside two recorded phone lines it was 2.7 s at worst.

## Cause
A drop needs every juror's verdict, so two silent seats need a strike.

## What was done
[drops](../drops.md) has the design, which version 7 builds.

## Tests
R331 in `crates/lab/tests/bugs/table.rs`.

## Cost
None.
