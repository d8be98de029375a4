# R643. Twelve with sticks take a longer delay beside a deaf seat

**State:** open. **Found by:** [drawn races with a stick](../sticks.md).

## How it showed
Twelve with sticks race on `jitter`, and one hears nothing for 7.5 s. Eight steady seats took a longer input delay, and the race stalled 8%. Nobody lost an input. It repeats on most seeds.

## Cause
Not fully traced. Uplinks are full, at up to 984 of 1,000 kbit/s, so it is likely [R10](R10-full-uplinks-stall.md). Which rule gives the delay, and whether it takes the deaf seat, were not looked at.

## What was done
No fix was tried.

## Tests
`a_deaf_seat_among_twelve_with_sticks_gives_nobody_a_longer_delay` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
