# R707. Among twelve on thin lines, a rejoiner gives up and is removed

**State:** open. **Found by:** the table of fixed bugs among twelve.

## How it showed
In the simulator, with a state of 1 MB, the checker said that the restarted seat gave up on a race that stood still, and was removed for it.

## Cause
Not traced, and no fix was tried.

## Tests
`a_long_fetch_among_twelve_on_thin_lines_removes_nobody` in `crates/lab/tests/bugs/twelve.rs` is expected to fail.

## Cost
None.
