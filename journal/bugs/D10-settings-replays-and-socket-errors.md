# D10. A setting, a replay or one socket error crashes a program

**State:** fixed. **Found by:** a review.

## How it showed

- A `quorum_wait` or `lobby_wait` of `Duration::MAX` overflowed. A `quorum_wait` of 0, or a `lobby_wait` of 40 s, ended a sound race.
- A replay whose signed checkpoint interval was 0 divided by zero.
- One read that failed with `ENETRESET`, as Windows answers after ICMP's "time exceeded", ended a player's race. A rival can send that.

## Cause

`Config` checked only some of its values, and a replay's were trusted because they were signed. The socket had a list of the errors that pass, and no such list is whole.

## Fix

`Config` refuses those waits, and a replay's interval is held to the same range as a race's. The socket's list is now of the four errors that say that it is gone or misused.

A tester then showed that a socket which fails at every read took 99% of a core, since each failure meant "read again". After 64 in a row a peer now sleeps for 3 ms, on plain UDP and on WebRTC.

## Tests

`waits_that_no_race_can_keep_to_are_refused` and `seven_of_eight_start_once_a_long_lobby_is_over` in `crates/net/tests/limits.rs`, `no_race_can_have` in the library's tests of results, and
`one_bad_read_does_not_end_a_race` in `crates/cli/tests/commands/system_calls.rs`. That injects the error on Linux: no Windows was run.
`a_socket_that_fails_at_every_read_lets_its_peer_sleep` in `crates/net/tests/udp.rs` has the busy core. No test shows it for WebRTC.

## Cost

A game can't wait for more than a day.

## What failed

The first attempt added `ENETRESET` to the list. `ENOBUFS` still ended the race.
