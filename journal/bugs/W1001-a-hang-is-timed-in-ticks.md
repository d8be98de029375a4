# W1001. On a busy machine a hung game keeps its seat

**State:** fixed. **Found by:** a tester.

## How it showed
A game hung for good at frame 60 of 1,220, and its coasting kart won: in 4 of 4 real races in which its process got the CPU every 60 ms, and in 2 of 21 at a load of 300. Version 5 does the same.

## Cause
The node timed its game's absence by counting beats, and a late beat stands for several frames. So 11 s became 40.

## Fix
It goes by the session's time (`SimulationProxy::absence`). That leaves out all but 120 ms of a pause, so a process that wakes does not take its game for hung.

## Tests
`a_hang_is_timed_by_the_clock_on_a_machine_that_is_too_busy_for_every_beat` in `crates/sync/src/node/tests/ending.rs`.

## Cost
None.
