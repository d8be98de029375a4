# Addresses in the call

## The problem

[On 139 machines](where-the-time-goes.md) a race took 1,238 ms from its call to its start, against a limit of 143, and 15% of seats began without a link. Seats fetched each other's addresses from an introducer, which takes about six
round trips to the league. They then opened DTLS and SCTP, which a native race does not use. After the race a player waited 400 ms for stragglers before it queued. One introducer held 1,250 races.

The wrong assumption was that a link is something that two players negotiate. The league already tells each who the others are, and their keys are already a shared secret. All that was missing was an address.

## What it came to

[Later runs](full-size.md) have a release build, and many machines. `tools/phases/run`, as it then was: 72 real `join` clients in three regions, 27, 116 and 196 ms from the league, with that study's lines, coturn, and 15% hidden. Each run is 27 races of 5 or 6 s. The league is one copy on SQLite, with no TLS.
All 216 results of each run verify and have a receipt. [Every run](data/links/runs.txt) is kept.

**The machine was busy**, at a load of 57 to 204 on 32 cores. "Before" is a release build. The rest have the protocol optimised, and the endpoint, the member and the league not at all.

| half / 90%, ms | before: seeds 3; 4 | these links: 3; 4 | and [the league's leases](leases.md): 5; 6 | and a region as one place: 7; 8 | goal |
|---|---|---|---|---|---|
| call to start ruled | 1,253 / 2,034; 1,164 / 1,734 | 263 / 488; 259 / 566 | 285 / 449; 275 / 406 | 219 / 277; 226 / **525** | 300 / 450 |
| seats that start without a link | 34; 25 | 0; 0 | 0; 0 | 0; 0 | 0 |
| last frame to queued | 725 / 956; 689 / 711 | 220 / 345; 236 / 455 | 224 / 330; 224 / 325 | 187 / 229; 153 / 187 | 200 / 250 |
| result saved to receipt | 1,078 / 4,038; 1,635 / 4,039 | 569 / 3,208; 521 / 3,269 | 216 / 453; 210 / 469 | 206 / 433; 164 / 416 | two round trips and a commit |
| last frame to the next race's first | 8,576 / 10,794; 7,649 / 10,095 | 4,982 / 8,646; 5,546 / 9,399 | 2,924 / 7,361; 4,118 / 7,650 | 2,474 / **8,700**; **3,490 / 8,173** | 3,000 / 4,500 |

"Before" counts as queued when it begins to time the relays, which flatters it by about 250 ms. Its first run, at a load of 277, lost three races to links that took up to 17 s. The tool's wire was starved then, and now has a session of its own.

Each change acts on a row of its own: the addresses on the first two, lingering apart on the third, and the league's on the fourth. The second column also has [the new TURN client](turn.md), without which a hidden seat's permissions go 50 ms apart.
Sending bare before the channel opens now matters only to links that are dialled. It was not timed again by itself: the study has it at 887 / 1,552 ms for the links, from 1,369 / 3,469.

### What is left

- **The start's tail is the call's.** From the moment that the last rival has its call, seeds 7 and 8 took 213 / 269 and 210 / 259. But in seed 8 a tenth of seats waited 147 ms or more for that, and up to 512. That fits TCP repeating a lost segment, on lines that lose 1%. It was not traced.
  A seat that has the call could pass it on in its first check. That was not built.
- **The other 210 ms** are 15 for the disk, about 135 until all have heard each other, and 70 for the votes. Finding a pair is one round trip, which the limit of 143 leaves out, and which can't go while data may go only where a check was answered.
- **The next race** waits for the matcher. A region here has 24 players, so whoever is left over waits 5 s to look abroad. The study had 660 in each, and this row does not compare with its.
- **The receipt** took 76 / 132, 197 / 272 and 256 / 435 ms in the three regions, where two round trips are 54, 232 and 392.

## How two native seats link

| option | |
|---|---|
| `str0m`'s ICE, with passwords derived from the two keys | It has no way to say a new address, so a restart would still need letters. `paths.rs` already overrides its choice of path and holds back most of its checks. Not built. |
| Relays in the call as before, and only home addresses in the entry | Two who hide could not learn each other's relayed address, and taking one costs two round trips after the call. Not built. |
| Plain UDP's probes, and the session's own gossip of addresses | They know one socket and no relay. Not built. |
| **Checks of our own, sealed under the pair's key** | Chosen. `check.rs` and `wire.rs` are about 400 lines, and replace the letters that were left at relays. `paths.rs` still chooses. |

- **As private and authentic as before.** A check is ChaCha20-Poly1305, under a key from the two seats' X25519 secret, its sender and the race's name. So the addresses in it are hidden as they were under the introducer's TLS. Its nonce is the number
  that the answer must repeat, and comes from the system, where `str0m`'s could be predicted. The race's own datagrams have not changed.
- **Only an answer is believed.** A question can be repeated by anyone on the way, so it only ever causes a question back. It carries digests of both ends' addresses, and the answer has its sender's if they differ. That needs no clock, and no count that a restart would lose.
- **The later seat's first check always gets through,** since the earlier one has been sending to it. The earlier asks back at once, so no timer is on the way.
- **A restart** takes the same relays as before, and its rivals' relays let in anything from those. It saves its rivals' latest addresses, since one of them may have restarted too.
- **Two launches of one seat** both answer. To follow the newest would cut off the first in a duel, where the second is never let in. To follow the quickest would keep the second out while a hung game's endpoint runs on. So both get the race, and the session decides.
- **One who hid** has only relays in the call, and a restart that reads so hides again. Before, that took the flag.

**The introducer stays as a last resort,** after 1.5 s with no path, and passes only addresses. Two who restart at once know nothing of each other's. Having third seats pass on signed addresses would do for that, but not for a seat that nobody reaches, and is more rules. Not built.

### Holding the first datagrams

A race's first datagrams are sent before there is a path, and it sends again only in every fourth beat. So the wire kept the last eight, and sent them at the first answer. Two runs side by side, of twelve races each, from the last call to the start:
211 / 223 ms with it, and 209 / 248 without. That is no gain that shows, and old datagrams would spoil the first round trips that a session measures. [The patch](data/links/held-datagrams.patch).

### One endpoint, or a new one for each race

A new one would need no change to the mesh, and would shut earlier rivals out of a hidden player's relay. But it takes two round trips to the relay between the result and the entry, over a second by TLS, and 19,000 allocations a second at 150,000 races.
With one, the last race may still linger when the next begins. So each race has its own wires and inbox, every bare datagram goes to both, and the endpoint's thread reads for them until one has gone. A player who is idle for a minute gives its addresses back.

## Queueing at the result

`join` hands its `Player` to a thread at the result, and waits for that at its exit. It does not leave, since a leaver stops telling removed seats of their removal. Over iroh, and with `--trace`, it waits as before.
Three polls went too: the member's of 20 ms, twice, and the outbox's of 200 ms.

A wrong guess was that the tail which remained was the disk. In seeds 5 and 6 about a tenth of seats queued a round trip to the league late. The tool had named each relay as a place of its own, and a player whose nearest place changes asks for new relays first. With one place for a region that tail is gone.

## 150,000 races

That is 1.2 million players, and 2,400 races a second. All of this is reasoned, from the study's measurements where it says so.

| shared part | sum | what it takes |
|---|---|---|
| introducers, for native races | Nothing in a sound race. If one in twenty has a seat that is silent, seven call for 10 s: 8,400 sockets, and 840 new ones a second at the study's 2.3 ms. | 2 or 3, where it was 120 |
| introducers, for tabs | A race with any tab has all eight seats there. With a tenth of players in tabs that is 57% of races. | 76 of 9,000 seats, and 134 if every race has one |
| introducers, for parties and feeds | One socket for each member. | One for each 9,000 |
| relays' places | One for each player, and a second for the 15% who use theirs: 1.4 million. A tab holds one for each rival, at each relay. | 345 relays of 4,000, where it was 600, in [pools](places.md) |
| relays' CPU | The study's 1.5 to 2.0 s a race. It was not measured again. | 3,800 to 5,000 cores |
| the league, for logins | One request of each player in half an hour. | 670 a second |
| the league, for addresses | About 65 bytes in each entry, and 520 in a call, which is stored once and sent eight times. | 1.2 MB/s to the database, and 10 MB/s out |

Introducers share nothing. A league takes a list and picks one for each race, and the stack's proxy hashes the room. One that is full used to hang up without a word. It now stops opening rooms at 9,000 seats and says so, which leaves its door's last 1,000 for rooms that
exist. Strangers who crowd one room, or share an address, [can still fill it](bugs/D321-strangers-fill-the-introducer-or-a-feed.md), and one that runs out of descriptors first still only hangs up.
Each copy of a league asks those of its list every 2 s how many seats they have free, and draws by that. A status of 503 for a full one would have been simpler, but the proxy's check asks the same, and would hang up on all who are seated there.

## What a rival could still do

[A second reading](second-reading-of-links-and-lines.md#7-links) found two things.

**It could triple its link's traffic,** by naming a reserve, playing deaf and answering as two launches. Three such rivals of seven added 86% to an upload that the session's pace knew nothing of.

| option | |
|---|---|
| Send to a rival's reserve in place of its usual line | An alarm from a spike then loses everything if that reserve is dead. Both launches need the race in any case. |
| Tell the session, so that its pace counts the copies | The liars then take that share from the honest links. |
| **One limit for all of a race's copies** | Chosen: a quarter of what the race sends, or one link's share if that is more, and 16 kB at once. Copies by this end's own reserve are free, since they are on another line. |

On the virtual clock such a rival now adds 25% among eight. In a duel it still doubles the one link. Liars can use the limit up, and an honest rival's outage then costs what it does with no reserve.

**An earlier rival could fill a hidden player's relay** for as long as that played on. Dropping its permission does not help, since every address lets in its own relay, where any player has a login. So one who hides now has a new endpoint for each race.
It is opened about 2 s before the last race ends, so the entry waits for nothing. At 150,000 races that is 5,800 allocations a second, and 3% more places for those players. Players who don't hide keep theirs: their rivals know their home's address anyway.
Anyone can still try a relay's 16,000 ports, each at the price of its own limit.

## Tests

`native/wire/tests.rs` has restarts, moves, twins and repeated checks on a virtual clock. In `.ci/nat`, `league_alone` races with no introducer to be had, and `league_both_restart` needs one.

`demand::a_link_that_comes_to_depend…` of `.ci/relays` failed once in 96 runs, and took 76 s once. The test was wrong: it waited for 30 datagrams from a relay to its client, to learn which relay carried the link. If each end sends by its own relay to the other's home, only checks come that way. It now counts both ways, and 192 runs took 16 to 19 s.

`mixed` of `.ci/browsers` failed once, at a load of 190: a tab's thread stood for 80 ms in mid race, and it lost one input.
