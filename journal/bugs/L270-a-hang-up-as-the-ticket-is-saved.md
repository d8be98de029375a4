# L270. A ticket whose owner had just hung up was called

**State:** fixed. **Found by:** a tester.

## How it showed
23 of 30 were, if they hung up in the 20 ms in which it was saved.

## Cause
The guard that lets a ticket lapse was set only after that.

## Fix
The request and the batch that saves its ticket share the guard, so the lapse follows the saving.

## What is left
A race can still be made in the moment before the lapse is written. That player is not barred.

## Tests
`a_ticket_lapses_if_its_player_hangs_up_while_it_is_being_saved` in `crates/league/tests/service/queue.rs`.

## Cost
None.
