# D5. A host fork-bombs its guests, and one guest ends the lobby for all

**State:** fixed. **Found by:** a tester.

## How it showed

A host that told every key to run seven bots got 7, 49, 343 detached processes on a guest's machine. A guest with a key of small order got into the
lobby, and at the start the host and everyone else exited. By reading, so they did for a guest with the ticket and no address.

## Cause

Bots obeyed the host as their player did, and the limit was for one process in one race. The lobby checked less of a guest than the roster and the mesh did.

## Fix

`online/src/lobby/bots.rs` owns a player's bots: at most seven for a race and fourteen alive. A bot starts none, nor does a guest who came by a link. A bot
that has no race after 30 s ends, and a card for a race of over an hour is refused. `Room::admit` makes a roster of the host and the guest, and refuses one that has no way to be reached.

## Tests

`a_host_starts_no_processes_on_a_guests_machine_by_a_link` and `a_bot_starts_no_bots_and_does_not_wait_for_ever` in `.ci/strangers` fail on the last release.
`a_guest_who_would_end_the_race_for_all_is_refused` is in `lobby/src/room/tests.rs`. No test has a hostile host on iroh, so the limit of fourteen is untested.

## Cost

None for an honest lobby.
