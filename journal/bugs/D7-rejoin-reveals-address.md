# D7. A player who hid its address reveals it by the documented rejoin

**State:** fixed, but for a rejoin by the link on a disk that tells nothing. **Found by:** a tester.

## How it showed

A host with `--relay-only` crashed, and came back with `skidline join TICKET`, as the documents say. It then had two UDP sockets and five direct links.

## Cause

Hiding was taken for a choice of one process. It is one of the machine, toward those who have the ticket.

## Fix

`online/src/hiding.rs` leaves a synced note in the ticket's folder, with the relay that was trusted, before any other player is contacted. With that note `join` hides, and refuses a link or a feed.
If it can't be saved, the player is told to give the flag again.
If the disk won't say whether there is a note, a player with the ticket hides anyway, behind the ticket's relay. One who hid has trusted that relay, and one who didn't has no reason not to.

Nobody can have hidden with a ticket that has no relay, or by a link. So those are let in on such a disk, unless the link is given for a stored seat of the ticket's.
One who hid, whose disk gives neither the note nor the seat, and who then gives the link and not the ticket, is taken at its word. No test shows that.

## Tests

In `.ci/strangers`, `a_player_who_hid_is_still_hidden_when_it_rejoins` fails on the last release, and `a_player_whose_disk_tells_nothing_is_not_unhidden` on the first two fixes.

## Cost

Everyone who uses that ticket with that data folder hides from then on. A player whose disk can't be read races through the relay, and feeds no spectators.

## What failed

The first fix took a slow or failed read for no note, and gave the address away in silence. A tester found that. The second refused a stored seat then, but still let a player with none knock unhidden.
