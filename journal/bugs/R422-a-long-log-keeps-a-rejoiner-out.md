# R422. A long log keeps a restarted player out

**State:** fixed. **Found by:** a tester.

## How it showed
Three of eight had stalled now and then for three minutes, which made about 185 rulings. Another seat then restarted, on lines with jitter and 5% loss. It raced after 9 to 14 s in 3 of 3, and after 1.6 s with a short log.

## Cause
A new process reads the whole log before it is let in, at about 15 rulings a second. By reading, it throws away every entry but the very next, so each loss or overtaking wastes a burst.

## What was done
Each link keeps the 32 nearest rulings that come after the next (`network/early.rs`), and they are checked in their turn. It is the mistake of [R233](R233-a-stick-never-catches-up.md) again. A new process still reads the whole log, as fast as the lines bring it.

## Tests
The R422 row of `crates/lab/tests/bugs/table.rs`, and `rulings_may_come_in_any_order` in `crates/sync/src/network/tests/catch_up.rs`.

## Cost
A link holds up to 32 rulings that are not yet checked.
