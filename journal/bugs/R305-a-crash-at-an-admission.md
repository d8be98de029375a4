# R305. A crash just as a new process is admitted costs the result

**State:** open. **Found by:** the search.

## How it showed
Among three or five, in a window of about 0.1 s at 100 ms.

## Cause
It is [R22](R22-new-process-may-not-halt.md): the voter dies after its vote, and before its first word at the new height.

## What was done
No fix was tried. Relaxing the rule opens W40 again.

## Tests
`a_crash_at_an_admission_costs_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
