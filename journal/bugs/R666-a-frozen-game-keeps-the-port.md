# R666. In C, a launch beside a frozen game failed on its port

**State:** fixed. **Found by:** a tester.

## How it showed
A game froze, and a launch 3.5 s later ended with "Address already in use". The player was removed. By the code, `skidline peer` did the same.

## Cause
The lock lets a launch past a frozen process, but that still has the socket.

## Fix
`skidline_net::bind_seat` then takes any port, which the others follow. C, C# and `peer` use it. A game that binds its own socket should too.

## Tests
The end of `a_second_launch_is_told_of_the_first_and_not_of_its_port` in `crates/c/tests/programs.rs`.

## Cost
A port that a router forwards is not the new one.
