# R4. A seat that is killed while saving is told that the race had no result

**State:** fixed. **Found by:** a tester.

## How it showed

One of three was killed while it synced its result, and was started again a second later. The others had gone, so it waited, and said that there was no result.
The same befell a seat that came back with an empty disk, though its rivals had restarted with the result in their folders.

## Cause

A peer told the others that it needed nothing once it had the result in memory. And a restarted holder printed its result and exited.

## Fix

A peer says that only once the disk has answered, so the others stay. `skidline peer` passes on a result that it finds, if that is under a rejoin window old. A seat that has none says
that none has reached it, and that others may have one.

`Player::start` does the same before it says `AlreadyOver`, and so do C, C#, Bevy and `skidline join` (`net/src/passing_on.rs`). It blocks, since a thread left behind would keep the socket,
call a transport that its game had freed, and end with a process that has no reason to stay. The page does it after any reload, in the background.

## Tests

`the_others_stay_for_a_seat_that_is_killed_while_it_saves` and `a_restarted_peer_passes_on_the_result_that_it_saved` in `crates/cli/tests/commands/folders.rs`. Both fail on the last release.
`a_restarted_player_passes_on_the_result_that_it_saved` in `crates/net/tests/join.rs`, `straggler` in `.ci/browsers` and `a_rejoiner_passes_on_the_result_that_it_saved` in `.ci/strangers` each fail without their part.

## Cost

Peers linger for up to 11 s for a slow disk, and a `peer` or a game's `join` that finds a fresh result can take as long.
