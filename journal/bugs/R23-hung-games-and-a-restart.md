# R23. Two hung games and a restart leave five with no result

**State:** open. **Found by:** a tester.

## How it showed
Of five, one game hung for 14 s and another for good. A third seat restarted just after the first had woken. Nobody had a result, in 2 of 2 real races and 8 of 8 simulated ones. The last release had one in 5 of 5.

## Cause
Not traced. Three of five are faulty, so the checker demands no result, but one of this release's fixes has lost it.

## What was tried
Nothing yet.

## Tests
R23 in `crates/lab/tests/bugs/known_issues.rs`, which is expected to fail.

## Cost
None.
