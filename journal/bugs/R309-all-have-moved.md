# R309. Seats that are all back on new addresses never find each other

**State:** open. **Found by:** a review.

## How it showed
Each of three restarted in turn on a new address. The last was never let in, in 6 of 6.

## Cause
A new process knows only the roster's addresses, and nobody is left at any of them.

## What was done
No fix was built. Nobody knows where the new process is, and it knows where nobody is, so no message can mend that. It could keep its rivals' last addresses in its data folder. With an empty disk it takes a server, as the other transports have.

## Tests
`seats_that_have_all_moved_find_one_another` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
