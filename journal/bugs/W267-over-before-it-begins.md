# W267. A race that starts with a ranking got a result that its replay rejects

**State:** fixed. **Found by:** a tester.

## How it showed
The race ended after frame 0, and `replay` said "another last frame".

## Cause
A session asked for a ranking only after a step, and a replay before each.

## What was done
`Session::new` refuses such a game with `SetupError::AlreadyOver`. Every binding starts there.

## Tests
`the_starting_state_must_have_no_ranking` in `crates/sync/tests/session/setup.rs`.

## Cost
`SetupError` has one more variant.
