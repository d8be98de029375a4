# R26. A seat that was just back stood for 1.5 s if another had crashed

**State:** fixed. **Found by:** a tester, and a search of restarts.

## How it showed
Among four, a seat crashed as another was readmitted. That one's game stood still, so it lost an input, and voted on no record meanwhile. A third restart then left no quorum. Of 150 simulated races with restarts in quick succession, 26 had no result. The last release lost 11.

## Cause
For frames in which it was suspended, a seat needed the words of over half of the members, all of them racing. Among four, six or eight, a bare quorum has one fewer besides that seat.

## Fix
One honest racer's word is what it needs, so it takes one more than can be liars, besides the words that any peer needs. The 26 are now 13, and in each of those too many were waiting to be admitted ([X3](X-no-fix.md)).

## Tests
The R26 row of `crates/lab/tests/bugs/table.rs`, and `crash-just-after-a-return` among those of R8.

## Cost
None was seen.
