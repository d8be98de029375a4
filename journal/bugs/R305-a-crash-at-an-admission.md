# R305. A crash just as a new process is admitted costs the result

**State:** open. **Found by:** the search.

## How it showed
Among three or five, in a window of about 0.1 s at 100 ms.

## Cause
It is [R22](R22-new-process-may-not-halt.md): the voter dies after its vote, and before its first word at the new height.

## What was done
No fix was built. Relaxing the rule opens W40 again. Since [W314](W314-two-restarts-undo-frames.md) a voter knows that a third member has the last life's frames, so the new process could go by that member alone.
But the voter can settle more by a word that reaches it after its vote. It would have to forswear those from its prevote on, and take that back if the admission loses, which needs a model of its own. A crash 0.1 s sooner has no fix ([X3](X-no-fix.md)).

## Tests
`a_crash_at_an_admission_costs_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
