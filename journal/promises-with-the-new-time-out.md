# The promises, with the new time-out

A check of [the promises](../docs/promises.md) by someone who wrote none of the product, on 2027-01-09, in a release build. The code was that of `fb1cd381`, but for one limit in the lab's liar.
It shared 20 cores of a machine of 32, at a load of 120 to 420. Its disks were in memory. The rig's cases, among 2 to 12, were run in a drawn order until a set time.

**No race had two results or a wrong one, and nothing that was confirmed was lost.** One party showed a new fault. Many limits on time were broken.

## Every run

| tool | what | seed | races | with a result | a peer held over 100 ms | flagged |
|---|---|--:|--:|--:|--:|---|
| rig | UDP | 72600 | 391 | 323 | 292 | 13, and the known X2 in 2, X3 in 38, X7 in 10 |
| rig | ICE, TURN, a league's iroh and a ticket | 72610 | 36 | 33 | 25 | 12 |
| rig | the same, with its own share of the processor | 73310 | 47 | 47 | 1 | 0 |
| audit | CI's draw | 1 | 32 | | | 0 |
| search | simulated | 72601 | 300 | | | 0 |

Some cases take away the quorum on purpose. Two more UDP races were cut off by the end of the check, and not judged.

| the rest | seeds | outcome |
|---|---|---|
| `torture` and `riders`, on SQLite | 72600, 72601 | 312 rosters and 2,101 receipts. All held |
| the same on PostgreSQL | 72600, 72601 | 62 rosters and 398 receipts. All held, but one `torture` passed with no roster at all, and so showed nothing |
| `ordeals` | | All six passed |
| `lost_answers` | | **Showed nothing.** It got no roster, and then failed on its empty record. That was not traced |
| 16 parties of 2 to 8 | 72600 to 72615 | 15 held, and **one did not** |
| 14 races with 112 spectators | 72601 to 72607 | 108 had the racers' result, and **4 had none** |

An earlier run, on `beee11d1` and with more races at once, was stopped to make room for this one, with 49 races unjudged.
It judged 114 over UDP (seed 72300) and 11 online (72310), and flagged 21 and 7, all of the kinds below. Of 44 spectators, 18 had no result. Its audit, six parties, four runs of the league and the three ordeals that had ended all held.
A trial of the script, on older code and ten cores, flagged two of its eight online races. In both, the relay did not answer and seats could not meet before the start.

## The flags

[`flags.txt`](data/promises-with-the-new-time-out/flags.txt) has the rig's, and the party's log.

**A member was given two races at once** (party 72610). Eight had split, and the host was killed in race 2. Its new process was called to race 3 and began it. Six seconds later it got `Load` for race 2.
`last_start()` then named the old race, so the new one's result did not verify, and the program ended on that error. The example in [the party's page](../docs/party.md) would end so too. No call had two results.
Race 3 had ended on its own thread, so the member was rightly led back to race 2, but before the game had scored. Since this check, `score` also takes a result of the last race that the game has run, with a test that failed before. `last_start()` still names the older race then.

**Slow returns** (P14, 20 races), one late warning (P30) and one race with too many stalls. In all but five the rig saw a peer held for over 100 ms just then. Those five were online, where it can't see a relay's holds.

**Three online races were called off** (P17), since their seats had not met by the start.

These and the spectators are taken for starvation, though not each was traced. Linux shares the processor among Unix sessions, and all of this ran in one but the audit, the search and the third row.
That row had no flag. The spectators' race of seed 72601, run again with a share of its own, woke its peers 3 ms late in place of 264, and all 16 had the result.

## Lost inputs beside tabs

[Those races](tab-upload.md) had 13 flagged losses. At each, the seat had a gap of 34 to 82 ms in its own signing, where 17 is usual. At 12 of them other peers were held within 200 ms.
None has a `held` line of that seat, so the checker excuses none. Starvation is likely, but not proved: the network's emulator logs no holds, and such gaps were not counted elsewhere in those races.

## Read a second time

The lab's gang of `hide_fork` now pads for 6 s and not 10, since the new time-out rightly removes it before the longer attack can fork. The test demands all that it did, and that the lie arrives. A lone liar pads as before.

## Not checked

Browsers, a real power cut, the deployed stack, and liars among real processes at any size but eight.
