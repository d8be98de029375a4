# W1000. A hung game that still hands in its controls keeps its seat

**State:** fixed. **Found by:** a tester.

## How it showed
A game stopped refreshing at frame 60 of 1,220, and went on calling `read_controls`, as an input thread does. It never left, and its coasting kart won, in 5 of 5 real races.
Among three, a polite leave beside it cost the third its result, in 5 of 5.

## Cause
The node took any feedback for a sign that the game runs, and `read_controls` sends one. So it never reported its game, and never took it to have hung.

## Fix
Feedback says whether the simulation has done more than take the controls, and only then counts (`Feedback::has_run`). That is in `sync`, so it holds for a browser, for C, and for a game that drives the two halves itself.

## Tests
`a_game_that_only_hands_in_its_controls_is_reported_and_has_hung` in `crates/sync/src/node/tests/ending.rs`.

## Cost
None.
