# L216. A ranked player who had rejoined could not give its race back after a restore

**State:** fixed. **Found by:** a tester.

## How it showed
`BlockingClient::hand_in` failed with "there is no such race".

## Cause
The league's call stayed in memory until `hand_in`, and the crash took it.

## Fix
`Called::start` saves it. A game that uses `into_setup` gives no folder, so it calls `Called::save_call` first.

## Tests
`a_player_has_saved_its_call_by_the_time_that_it_races` in `crates/guide/tests/ranked.rs`.

## Cost
One sync before the start, which waits for a second at most.
