# D7. A player who hid its address reveals it by the documented rejoin

**State:** fixed, but for a disk that tells nothing. **Found by:** a tester.

## How it showed

A host with `--relay-only` crashed, and came back with `skidline join TICKET`, as the documents say. It then had two UDP sockets and five direct links.

## Cause

Hiding was taken for a choice of one process. It is one of the machine, toward those who have the ticket.

## Fix

`online/src/hiding.rs` leaves a synced note in the ticket's folder, with the relay that was trusted, before any other player is contacted. With that note `join` hides, and refuses a link or a feed.
If it can't be saved, the player is told to give the flag again.

## Tests

`a_player_who_hid_is_still_hidden_when_it_rejoins` in `.ci/strangers`, for a host and a guest, fails on the last release.

## Cost

Everyone who uses that ticket with that data folder hides from then on. If the note can't be read, a stored seat is not taken.

## Still open

A player whose disk gives neither the note nor the seat, as in a stall of 10 s, is warned, and knocks at the host unhidden. It can't be told from a newcomer, whom a stuck disk must cost no race.
To hide by default there was not tried. `a_player_whose_disk_tells_nothing_is_not_unhidden` in `.ci/strangers` is expected to fail.

## What failed

The first fix took a slow or failed read for no note, and gave the address away in silence. A tester found that. The test now has a note that can't be read.
