# D85. On a shared data folder, `join --name` took another player's seat, or its own too late

**State:** fixed. **Found by:** a tester.

## How it showed
A host and a guest of one machine were killed, came back with their names, and swapped seats. A latecomer under a new name took the seat of a player who had just been killed.
A player who was back after 8.5 s waited 4 s for the folder of another who was racing, and was removed.

## Cause
[D44](D44-join-before-the-kill-is-through.md) took a name for a hint: it only sorted the folders, after the old ones had been left out. `host` never saved its name.
And a folder's age was taken for the time of death, though the replay is written only every 2 s.

## Fix
`host` saves its name. Of the seats in a race, `join --name` considers only those of that name, or else those with none, as a host of an older release has (`locker.rs`).
Among those, or with no `--name`, a folder counts as lately written for 13 s.

A player who gives no `--name` has the login saved as its name. If no name was saved, the card's is used. A folder of another name is never taken, even if it has no card.

So a new name is a new key, and a guest who was killed in the lobby and came back under one counted twice, until its old connection timed out. Any dead guest counted for as long.
Now whenever somebody comes in, the race starts by itself only once each guest with a ticket has acknowledged the notice of that, or has gone (`room.rs::ask_who_is_there`). Nothing new is sent.

## Tests
`a_host_and_a_guest_of_one_machine_get_their_own_seats_and_a_latecomer_neither` in `.ci/strangers`. In `crates/online/src/locker/tests.rs`, `a_latecomer_takes_no_seat_of_another_name`,
`a_name_counts_for_more_than_the_age_of_a_folder` and `a_seat_that_is_still_kept_has_written_lately`. Also `a_latecomer_takes_no_seat_of_one_who_gave_no_name`.
`a_guest_that_crashes_in_the_lobby_and_is_back_under_a_new_name_counts_once` is in `.ci/strangers`.
`a_latecomer_takes_no_seat_of_one_who_had_no_card_yet` in `.ci/strangers` replaces `a_saved_name_is_replaced_whole`, which needed that very takeover, and is now in `locker/tests.rs`.

The tests in `.ci/strangers` used to give each process the name of its log, so they rejoined under a new name. They now rejoin under the old one, or with none. They demand what they did before.

## Cost
One who comes back under another name, or mistypes it, is told that the race has started, and must try again in time. With no `--name`, two seats that died within 13 s can be mixed up, where it was 10.
One who changes its name between races has a new key, and is a newcomer to the lobby. A start by itself takes one more round trip, or up to 6 s beside a dead guest. For that long its key still fills a place in a full room.

## What failed
D44's fix by name, as above.

A second tester had the disk full just as a new name was saved. The old one stayed, and the player was refused its own seat. The old one now goes: `a_name_that_could_not_be_saved_leaves_no_older_one`.
