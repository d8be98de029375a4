# L441. A league's `start_by` could overflow its client

**State:** fixed. **Found by:** a review.

## How it showed
By reading: a debug build panicked, and a release took a far future for the past.

## Cause
It was multiplied by 1,000 unchecked.

## Fix
The time left is worked out in 128 bits, and held to 24 days either way.

## Tests
`a_start_in_the_far_future_is_not_taken_for_one_that_is_past` in `crates/league/tests/service/handing_in.rs`.

## Cost
None known.
