# The lobby, `join` and the page in version 7

## The problem
`054b4d11` mended the lobby and the page. `f667d6cb` gave them a party, the draw of the track, twelve seats and hiding by a link. Both rewrote the same functions.

## Where the two met

| | chosen | why |
|---|---|---|
| D333, a regular's seat | The seat is kept, and a newcomer is refused | The release let the newcomer in and put it out again. With twelve seats nobody need be put out, so `make_way_for` is gone. |
| The roll call | It holds up the call, and not the vouches | Nobody is seen out during a call, so a doubt would never end there. A vouch shows presence anyway. |
| `answered` | Kept, beside the second hello that vouches | It had no unit test, and has one now. |
| The swap of replays | It takes the lobby's whole `Meeting` | **A leak that merged cleanly.** The release opened its room with the defaults, since nobody who hid had WebRTC. Now tabs and native guests hide by a link, and would have shown their addresses after the race. `hidden_swap` reads the letters. |
| The host's usual port | Hashed from `--turn` and its secret's path too | Or a host would take over an earlier server that has other relays. |
| The words of an ending | Kept once they are shown | They were kept at the ending. An unranked finish is shown a minute later, so a reload lost them. `abandoned` failed on that, as only the two tests together could. |
| Key, seat and result | `Launch` and `Seating` | `join` asked the disk for a result twice. A result that comes late ends the rejoin anyway. |

## The queues
On 32 cores that builds were sharing, at a load of 90 to 250. These are all the runs.

| | tests | wall | CPU | the longest |
|---|--:|--:|--:|---|
| strangers, eight at a time, in the file's order | 82 | 159 s | 113 s | 48 s, and one that failed after 60 |
| strangers, eight at a time, longest first | 82 | 118 s | 91 s | |
| browsers, 20 tabs at a time, in a guessed order | 57 | 216 s | 427 s | the two `sleepers`, 169 s |
| browsers, 32 tabs at a time, longest first | 62 | 172 s | 1,047 s | the same, 172 s |

Three fixed lanes of strangers had added up to 388 s. The `sleepers` are the limit for the browsers: they sleep 75 s, and then wait out the minute in which a race gives up.
CPU is what the shell was told of, which leaves out processes that end with their namespace.

## The dead ends
Eight were found on `f667d6cb`. The release had mended two: the guest whose host has gone, and the reload that rewrote a kept race. `last_screen` holds both.

| the wrong assumption | what it cost | now |
|---|---|---|
| A party is made in a lobby | No chat after a reload | It is made on a result too |
| A refusal is final | "There is no next race", for good | The tab goes on knocking, with its result on the screen |
| A guest that waits is as quick as the regulars | All say hello once a second, so the race could start first | The room keeps those hellos, and admits them as it opens |
| Only a knock tells of a lobby | Nothing on the result, since a knock takes a seat | The host says it in its party's choice |
| A key is of no use after the finish | A host that closed its tab killed its link | A host's key is kept as in a lobby |
| Whoever is missing may come back | A countdown after a reload in a duel | The reloaded tab is told that it has ended the race |
| Names are narrow | Times left their rows | A name is cut short, or set smaller in the picture |

**Not mended.** The rival of one who reloads in a duel still sees the countdown, and so do two of three who reload at once. A native window's result tells of no open lobby.
A native host runs its party only in its lobby, so its reloaded guests have no chat until then. A player who leaves or is removed sees no ranking. A race of 30 s shows "LAP 2/2" from its fifth second, and an empty replay is blamed on a missing roster.

## What failed
The first `hidden_swap` searched all of the socket's messages for an address, and found the tab's own in the TURN login that the server makes for it.

`late_proof` plants its proof in the session's storage. Once a host's locker had a copy in the database on its result, that copy won whenever it was dated a millisecond later: in the first whole gate, and in 12 runs of 12 on four busy cores. The test now dates what it plants, and passes 12 of 12 there.
