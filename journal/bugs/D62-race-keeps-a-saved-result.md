# D62. A restarted peer of `skidline race` did not pass on the result that it had saved

**State:** fixed. **Found by:** a tester.

## How it showed
In `skidline race scenarios/holes/straggler.toml`, seat 2 ended with no result beside a finished race, 5 times of 5. In `sim` it had the result.

## Cause
[R4](R4-the-result-and-the-disk.md) was mended in `peer` and in the simulator, but not in the processes that `race` and `play` launch.

## Fix
They linger with a fresh result as `peer` does, behind the scenario's network.

## Tests
`restarted_seats_pass_on_the_result_that_they_saved` in `crates/cli/tests/commands/race.rs`. On a machine so slow that the kill comes before the result, it demands nothing.
By hand, the straggler had the result on five seeds of five.

## Cost
A race with such a restart ends up to 11 s later.
