# R666. In C, a launch beside a frozen game failed on its port

**State:** fixed, unless only the first port can be reached. **Found by:** a tester.

## How it showed
A game froze, and a launch 3.5 s later ended with "Address already in use". The player was removed. By the code, `skidline peer` did the same.

## Cause
The lock lets a launch past a frozen process, but that still has the socket.

## Fix
`skidline_net::bind_seat` then takes any port, which the others follow. C, C# and `peer` use it. A game that binds its own socket should too.
It warns of that. A rejoining `peer` whose feed's port is taken races with no feed.

## What is left
A tester found that behind a firewall, or with pinned addresses, nobody hears the new port. That launch then keeps the next out until it is ended, in 4 of 4, where it used to exit.
And a third launch within 0.1 s of the frozen one's death is not kept out.

## Tests
The end of `a_second_launch_is_told_of_the_first_and_not_of_its_port` in `crates/c/tests/programs.rs`, and `it_rejoins_though_its_ports_are_taken_and_says_so` in `crates/cli/tests/commands/second_launch.rs`.

## Cost
A port that a router forwards is not the new one.
