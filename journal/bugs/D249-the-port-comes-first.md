# D249. A taken port hid a saved result, and in C a taken seat

**State:** fixed. **Found by:** a tester.

## How it showed
`peer` said "can't listen" while the first process lingered. C said `IO` for a second launch.

## Cause
Both bound the port before they looked at anything else.

## Fix
`peer` reports first, and binds only to pass the result on. C looks at the seat's lock first, and for a result if the port is taken.

## Tests
`it_reports_a_saved_result_though_the_port_is_taken` in `crates/cli/tests/commands/second_launch.rs`, and `a_second_launch_is_told_of_the_first_and_not_of_its_port` in `crates/c/tests/programs.rs`.

## Cost
None known.
