# C841. Three new excuses of the checker were too wide

**State:** fixed. **Found by:** a tester, who spoiled simulated records.

## How it showed, and what was done
| what passed | why | now |
|---|---|---|
| A wrong state 7 s before any fork, in a void race with a stick | Any adversary was taken to have forked its stick | Only from a fault that has it sign a second input |
| A record with old standings | Any rule that touched `fair` excused every checkpoint, in silence | Only a rule that has begun and clears it, and that is reported as [L21](L21-quitting-can-lock-in-a-lead.md) |
| A leaver that was kept for 15 s with no need | A cut of one link for 0.1 s excused all of its stay before that | Only the time in which the rest had no quorum is left out, and a seat that hears a quorum is not deaf |

## Tests
The last three of `crates/lab/tests/check.rs`, and `the_checker_names_the_known_issues_that_it_lets_pass`.

## Cost
None.
