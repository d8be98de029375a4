# R666. In C, a launch beside a frozen game failed on its port

**State:** fixed, unless only the first port can be reached and the frozen game is never ended. **Found by:** a tester.

## How it showed
A game froze, and a launch 3.5 s later ended with "Address already in use". The player was removed. By the code, `skidline peer` did the same.

## Cause
The lock lets a launch past a frozen process, but that still has the socket.

## Fix
`skidline_net::bind_seat` then takes any port, which the others follow. C, C# and `peer` use it. A game that binds its own socket should too.
It warns of that. A rejoining `peer` whose feed's port is taken races with no feed.

If it hears nobody there, it moves to the roster's port as soon as that is free. So behind a firewall it is enough to end the frozen game.
A launch looks at the locks of all who went on beside a frozen holder, even if the first lock is free. The roster's first life takes another port beside any holder.
One that goes on beside a frozen `join` queues for the data folder's lock, and so has it once that process has ended.

## What failed
At first the new port was kept for good. A tester found that behind a firewall, or with pinned addresses, nobody heard that launch, and it kept the next out, in 4 of 4.
A third launch within 0.1 s of the frozen one's death was not kept out either. And if it died while `bind_seat` watched it, the first error stood, though the port was free.

## What is left
Behind a firewall the frozen game must be ended within the window. With `SO_REUSEADDR` both could have the port on Linux, but so could any other user of the machine.

## Tests
The end of `a_second_launch_is_told_of_the_first_and_not_of_its_port` in `crates/c/tests/programs.rs`, and `it_rejoins_though_its_ports_are_taken_and_says_so` in `crates/cli/tests/commands/second_launch.rs`.
`crates/net/tests/seat_socket.rs` has the move, and expects what is left to fail. The locks' tests are the last two of `crates/net/src/seat_lock/tests.rs`, and
`a_launch_beside_a_frozen_process_has_its_folder_once_that_has_ended` in `crates/online`.

## Cost
A port that a router forwards is not the new one.
