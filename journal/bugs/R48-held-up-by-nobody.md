# R48. A race can be held up with no seat named

**State:** open. **Found by:** a tester.

## How it showed
In 65 of 201 real races that were held up, mostly by many restarts, a game was told only that "the players agreed on nothing for too long". P30 promises the seats.

## Cause
Seats are named only if a quorum is out of touch (`policy/obstacles.rs::absence`). Here one is in touch, but can't rule, as in [R22](R22-new-process-may-not-halt.md) and [X7](X-no-fix.md).
A restarted process that can't be let in says that no quorum is left, and names no seat either: 39 of 91 held-up races in a later check.

## What was tried
Nothing. To name those who have not voted would blame honest seats for what a liar keeps from them.

## Tests
R48 in `crates/lab/tests/bugs/known_issues.rs`, which is expected to fail.

## Cost
None.
