# The promises, checked on 8093685b

On 2027-01-09, by three testers who wrote none of the code, on real processes. That commit has the first fixes after 5b4cea25, and is still of version 5.

| part | what ran | new bugs |
|---|---|--:|
| The core | 689 recorded races of 2 to 12 seats, with 812 kills, 818 pauses, 1,564 cuts, 597 leaves and 483 old or empty disks. 64 with liars or wrong physics. 302 checks of commands, 449 altered feeds, and the nonces of 150,988 datagrams | 3 |
| Clients | 206 races in C, with 224,045 presses. 24 players of `BlockingClient` through 19 faults of the league. 24 races of `host` and `join` with 129 faults | 8 |
| The league | 1,582 races under faults on both databases, 5 restores, 5 old disks, 6 failovers, and the upgrade from 5b4cea25 | 6 |

No load had a second result, an undone frame or a lost paper. Reading the code found a wrong ranking (W620) and a wrong rating (L701).

The core's record was held to P1 to P24, P26 to P49, P71 to P90, but for P6's rule that a dropped input plays as the last. Its checker caught 21 of 21 spoiled records. R48 recurred in 39 races and X8 in 11.

## Leads that nobody has followed

- Six of 400 takeovers of a folder under kills and stops parted a result from its replay or receipt ([D320](bugs/D320-a-slow-disk-loses-a-paper.md)).
- Five flags in 6,306 simulated races were not traced. `race --spectators` can fail falsely when a racer restarts.
- A launch beside a frozen `join` never takes the folder's lock. With the server dead, a new address gets no STUN or TURN. C# swallows a game's exception during `Dispose`.
- `replay` never checks a void's teams. After a restore, a record with no news can unrate a race that the backup had rated (L319).
- Racers who don't hide dial any spare relay that a rival's card names. A newcomer who hides can keep out a regular who comes by the link.
- Not tested: `str0m`'s contract, a full disk under SQLite, and a hearing that ends within 30 s of a proxy's death.
