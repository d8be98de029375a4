# R303. Among three, a restarted seat that loses a link costs the result

**State:** open. **Found by:** the search.

## How it showed
No result in 48 of 48. Version 4 finished 9 of 16.

## Cause
A circle. The new process may not halt without the silent seat's word, so that seat can't be struck. Its own new process needs the first one's vote, which waits for the strike.

## What was done
Taking a quorum's naming for the strike gave 48 results of 48 in the simulator. It widens [W19](W19-a-replaced-process-takes-the-seat-back.md), so it was not kept. Letting one voter do gave none.

## Tests
`a_seat_that_loses_a_link_after_its_restart_costs_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
