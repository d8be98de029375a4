# R327. An upload at home puts a player out for as long as it lasts

**State:** open. **Found by:** a tester.

## How it showed
Behind a queue of 400 ms that loses nothing, a seat was out for all 12 s of an upload.

## Cause
`policy/permits.rs::is_held_up` lets a seat sign nothing behind a long queue.

## What was done
Deleting that rule took the time out from 55% to 11% of a simulated race with a queue of 250 ms, and changed nothing at 400. Bystanders' worst stall rose from 0.28% to 0.63%. It was not kept.

## Tests
`an_upload_that_loses_nothing_keeps_nobody_out` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
