# R821. A process took its own lock for a frozen one's

**State:** fixed, and never released. **Found by:** the tests of the joined code.

## How it showed
`skidline peer` found its port in use by some other program, and took another where it should have stopped and said so.

## Cause
Since [R666](R666-a-frozen-game-keeps-the-port.md), a launch takes another port if its seat's lock is held by a frozen game. But `peer` takes the lock before it binds. So it looked at its own lock, which had yet to beat.

## Fix
A lock remembers whether it was taken beside a frozen holder, and whoever has one binds with `SeatLock::bind`, which goes by that. `bind_seat` is for a caller with no lock.

## Tests
`bad_keys_rosters_and_ports` in `crates/cli/tests/commands/bad_input.rs` failed. `it_rejoins_though_its_ports_are_taken_and_says_so` in `second_launch.rs` shows that a frozen holder is still passed.

## Cost
None.
