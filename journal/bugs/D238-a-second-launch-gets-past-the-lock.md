# D238. A second launch got past the lock, in three ways

**State:** fixed. **Found by:** a tester.

## How it showed
A `peer` that saw the roster first took the first one's port. A `join` with an older folder took its place at the relay. Two launches beside a frozen game both raced.

## Cause
The lock was named for a race, which a launch may not know. One that went on beside a frozen holder held nothing.

## Fix
`peer --announce`, `host` and `join` lock their key before they bind anything. One that goes on beside a frozen holder takes a next file, by the same rules.

## Tests
`it_is_kept_out_while_the_first_waits_for_the_roster` in `crates/cli/tests/commands/second_launch.rs`, `a_second_launch_is_kept_out_though_its_folder_knows_of_no_race` in `.ci/strangers`, and `one_that_goes_on_beside_a_frozen_holder_keeps_the_next_waiting_before_its_first_beat` in `crates/net/src/seat_lock/tests.rs`.

## Cost
One more thread. A `join` whose key is in a lobby or a queue in another process waits up to 3 s, and then goes on.
