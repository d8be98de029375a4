# R1007. A removed seat that is launched again after the result is not told

**State:** open. **Found by:** a review. The last release has it too.

## How it showed
One of four crashed and was removed. It was launched again 2 s after the finish, waited for 60 s, and ended `no_quorum`, though the race has a result that ranks it last. P15 and P42 have it told.
Seat 6 of `no-quorum-beside-the-result` does the same.

## Cause
The rest linger after the result for members, and for a removed seat only if they hear it by then (`policy/ending.rs::is_needed`, [R272](R272-a-deaf-leaver-waits-a-minute.md)). So they are gone when the new process calls.

## What was done
Nothing was tried. **The fix left to try** is to linger for a removed seat that has not been told, as for a member. That would keep every player's process for 11 s after each race in which one has crashed.

## Tests
`a_removed_seat_that_is_launched_again_after_the_result_is_told` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
