# R227. One polite leave in a cut of 50 s costs everyone the result

**State:** fixed. **Found by:** a tester.

## How it showed
Eight were parted four from four for 50 s, and one pressed Ctrl-C meanwhile. The other seven raced to the last frame and had no result, in 4 of 4.

## Cause
`policy/ending.rs::is_spare` holds as soon as the others are heard again, before the leaver has signed that it leaves. It then counts as a crash in a long standstill, which nobody may time out.

## What was done
A leaver counts only on voters that would time it out, by [the one rule for leaving](../when-a-leaver-may-go.md). After a wait of 31 s or more none is sure to, so it stays until the log has removed it.

## Tests
The R227 rows of `crates/lab/tests/bugs/table.rs`.

## Cost
After such a wait a leaver stays until its removal is recorded.
