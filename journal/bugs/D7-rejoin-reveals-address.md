# D7. A player who hid its address reveals it by the documented rejoin

**State:** fixed. One whose data folder tells nothing at all is refused, unless the relay is public. **Found by:** a tester.

## How it showed

A host with `--relay-only` crashed, and came back with `skidline join TICKET`, as the documents say. It then had two UDP sockets and five direct links.

## Cause

Hiding was taken for a choice of one process. It is one of the machine, toward those who have the ticket.

## Fix

`online/src/hiding.rs` leaves a synced note in the ticket's folder, with the relay that was trusted, before any other player is contacted. With that note `join` hides, and refuses a link or a feed.
If it can't be saved, the player is told to give the flag again.
A copy of the note is in the player's own folder, for when the first can't be read. If that copy is there, and the disk gives the key but neither note, `join` stops, and says to try again or to give the flag.
If nothing else tells, a player with a ticket hides anyway, behind the ticket's relay. That guess leaves no note.

A link, or a ticket with no relay, is refused if the disk at least says that there is a note.
Each relay that was trusted is also in the name of an empty file beside the note. So a disk that gives no file's contents, but lists the folder, still has a ticket with another relay refused.
If it won't list the folder either, but says that there is a note, the name of that ticket's relay is looked up.

If the disk says neither whether there is a note nor what is in the folder, a link or a ticket with no relay is refused too. One who never hid can give another `--data`, so no flag is needed.
So is a ticket whose relay is not a public one: such a disk can't tell it from a second ticket with the same secret. The flags let one who hides in.

## Tests

In `.ci/strangers`, `a_player_who_hid_is_still_hidden_when_it_rejoins` fails on the last release, and `a_player_whose_disk_tells_nothing_is_not_unhidden` on the first two fixes.
`a_second_ticket_unhides_nobody_whose_note_cannot_be_read` fails on the third.
`a_second_ticket_unhides_nobody_whose_key_cannot_be_read_either` and `one_who_never_hid_is_let_in_though_the_disk_looks_up_no_note` fail on the fourth. The first of those, with its second relay, fails on the fifth too.
`a_second_ticket_unhides_nobody_whose_folder_cannot_be_listed` fails on the sixth.
`a_second_ticket_unhides_nobody_whose_disk_tells_nothing` fails on the seventh.
`nor_is_its_relay_told_the_address` fails on the eighth. It used to demand too that the true ticket gets in with no flag, which nothing that is safe can give.
That half is now `one_who_hid_rejoins_with_no_flag_though_its_disk_tells_nothing`. It and `one_who_never_hid_joins_by_a_link_though_its_disk_tells_nothing` are expected to fail.

## Cost

Everyone who uses that ticket with that data folder hides from then on. A player whose disk can't be read races through the relay, and feeds no spectators. One who hid, and whose disk gives the key but fails both reads, must run `join` again.
So must one whose note is from before relays had names beside it, if its disk neither reads nor lists. One who never hid, and whose data folder tells nothing, needs another `--data` to join by a link, with no relay or with a private one.

One who does not hide dials the relay that a rival names. That tells the rival nothing, since it is given the address itself, and a league's players have different relays.

## What failed

The first fix took a slow or failed read for no note, and gave the address away in silence. A tester found that. The second refused a stored seat then, but still let a player with none knock unhidden.
The third took the ticket that was given for the one that was hidden with, but the note is filed by the secret alone. A tester sent a second ticket while one read took 5 s, and got the address,
or had its own relay trusted from then on. The stored card can't stand in for the note either, since the host writes the addresses in it.
The fourth took a note that can't be read for one that may not be there. So it let a hider in unhidden, and refused one who never hid.
The fifth had the relay only in the contents of the notes, so with neither to be read it trusted any ticket's.
The sixth trusted any relay if the folder could not be listed.
The seventh took a disk that said nothing for one with no note, so that no stuck disk would keep a player from a race.
The eighth still raced behind any ticket's relay if the disk said nothing, and so told a rival's relay the address.
A third copy of the note, in `/var/tmp`, was tried for a data folder that tells nothing, and undone. A tester had that place read-only, and got the address by a link: no absence shows that a player never hid.
Any local user could plant one, and its sync cost a rejoiner on a busy disk 4 s, and its seat.
