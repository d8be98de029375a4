# R640. Seats just beyond the allowance were put out again and again

**State:** fixed. **Found by:** [drawn races with a stick](../sticks.md).

## How it showed
Three of eleven were 150 ms from all the rest, with sticks and no fault. A fifth of all inputs were lost, and one seat was out for 65% of the race.

## Cause
A seat that the others wait for took a delay for its distance only from 158 ms to the middle one of them. A full uplink skips beats, so from 142 ms it was already too late to stay in, or to be taken back.

## What was done
It takes the delay from a frame sooner. In three races nobody lost an input, and the stall fell from 9% to 3%. That also mends `put-out-once-at-180-ms` of R7.
To take it only while the seat is out got it back in, but it was put out six times a race, and 7.6% were lost.

## Tests
The R640 row of `crates/lab/tests/bugs/table.rs`. The model still finds no way for liars to impose a delay on a line of 133 ms.

## Cost
A seat that is 142 to 158 ms from most others, and that a quorum has waited for, has 5 frames more of input delay until that is forgiven.
