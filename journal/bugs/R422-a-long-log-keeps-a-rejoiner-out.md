# R422. A long log keeps a restarted player out

**State:** open. **Found by:** a tester.

## How it showed
Three of eight had stalled now and then for three minutes, which made about 185 rulings. Another seat then restarted, on lines with jitter and 5% loss. It raced after 9 to 14 s in 3 of 3, and after 1.6 s with a short log.

## Cause
A new process reads the whole log before it is let in, at about 15 rulings a second. By reading, it throws away every entry but the very next, so each loss or overtaking wastes a burst.

## What was done
No fix was tried. It could keep a few early entries for each link.

## Tests
`a_long_log_keeps_no_restarted_seat_out` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
