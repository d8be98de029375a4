# R423. One crash, and a survivor's date that is set, cost the result

**State:** open. **Found by:** a tester. It came of the fix for [W312](W312-paused-machines.md).

## How it showed
One of four was killed, and 3 s later another's date went an hour forward. The three raced to the line, and had no result, in 2 of 2. Before that fix they had one.
It takes a step of over 44 s, from 4 s before a death to the end of its window, in a race that has no voter to spare.

## Cause
The step counts as a pause, so that peer takes it that the dead seat may have given up ([X7](X-no-fix.md)).

## What was done
The fix stays, since the old bug signed a wrong ranking. No mend was built. A peer could forget a step if a quorum reports no wait.
But the dates of a paused quorum are set one by one, so each would forget its own on the word of the rest. Others' stamps would not tell either, since they were paused too.
[The dead seat's own word](R600-a-death-after-a-long-wait.md) does not help: after a real pause of that length it would have given up. To follow the other voters gives a result, and was left out since it weakens W2.

## Tests
`a_date_that_is_set_beside_a_death_costs_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
