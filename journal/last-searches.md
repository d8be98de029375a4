# What the long searches still find

The aim is nothing in 200,000 searched races, and nothing in 20,000 for each number of the adversary's keys. **That is missed.** These ran on separate machines, in batches on fresh seeds
(`skidline search --races N --seed S`, with `--adversary --liars K` for the adversary). Every run is here, the latest first.

## With protocol 5

All on the library of `9ab5641c`. No race had two results or an undone frame. One ranked a quitter first.

| search | seeds | races | flagged |
|---|---|--:|--:|
| the usual draw | 2701001 to 2701020 | 10,000 | 11 |
| `--responsive` | 2703001 | 500 | 0 |
| `--seats 12` | 2703002 | 200 | 5 |
| `--seats 3`, `--seats 2` | 2703003, 2703004 | 1,000 each | 0 |
| the adversary with one, two and three keys | 27020K1 and 27020K2, for K keys | 1,000 each | 0 |
| the adversary with one key of three, and of four | 2703005, 2703006 | 500 each | 0 |

Each flagged race is in `scenarios/holes`, cut down, and has a test in `crates/lab/tests/bugs`. *Fails* is how many seeds of that file did before any mend.

| seed, race | what it was | fails | now |
|---|---|---|---|
| 2701010, 199 | **A wrong ranking.** One liar of five called a quitter heard, and its coasting kart won | 5 of 10 | mended: [W46](bugs/W46-a-liar-keeps-an-absent-seat.md) |
| 2701014, 72 | No result. A leaver took three new processes for spare, which could give no word without it | 11 of 60 | mended: [R3](bugs/R3-polite-leave-costs-the-result.md) |
| 2701008, 3 | Two games of five hang, and the rest are told after 9 s | 6 of 6 | mended: [R48](bugs/R48-held-up-by-nobody.md) |
| 2701003, 304 | No result: a seat goes just as another is let in. Half a second later, all 20 have one | 17 of 20 | known: [R22](bugs/R22-new-process-may-not-halt.md) |
| 2701008, 455 | The same. With the cut 0.1 s sooner 8 of 40 have none, and 0.4 s later it has one | 6 of 100 | known: R22 |
| 2701020, 80 | No result. A clock jumps by 34.6 s, which with a window of 19 s is a long standstill, and a seat is then cut off. With a jump of 30 s all 14 have one | 14 of 14 | known: [X7](bugs/X-no-fix.md) |
| 2701010, 48 | A seat is away for 16 s and not removed. It had raced to the last frame, and the race stood still all that time, after six seats were killed in 4 s | 12 of 40 | known: [X8](bugs/X-no-fix.md) |
| 2701010, 329 | A false alarm. A restarted game hangs for 12.07 s from its launch, and so leaves. The checker knows that only of one that has shown a frame | 6 of 6 | known: [C4](bugs/C4-false-alarms.md) |
| 2701017, 310 | A far seat sheds a frame of extra delay as its last neighbour is suspended, and loses an input two frames later. Its jurors' deadlines still have that delay taken off. With no extra delays none of 14 fails | 6 of 14 | known: [R8](bugs/R8-steady-seat-put-out.md) |
| 2701007, 166 | A steady seat loses two inputs just after its clock steps by two frames, beside two liars of six who misreport theirs. Without the lie none of 100 fails | 6 of 100 | known: R8 |
| 2701009, 316 | A far seat takes 3 frames more delay once its three neighbours have died, as a loner does | 14 of 14 | known: R8 |
| 2703002: 58, 123, 155 | Among twelve, steady seats take a longer delay while others come back. The uplinks of 1 Mbit are full: with 4 Mbit none of 42 fails | 7, 6 and 8 of 14 | known: [R10](bugs/R10-full-uplinks-stall.md) |
| 2703002: 17, 184 | Among twelve, a seat on a clumpy line is out for 6.2 s, and one that is back has 10 frames more lag. With 4 Mbit none of 28 fails | 3 and 2 of 14 | known: R10 |

Two older flags were traced too.

- **Race 113 of seed 910301 is a false alarm.** Its seat quit after the finish, and its last vote came within its window. The checker took every leaver to be silent for good, and now ends that silence at such a vote (`unheard-and-quits-after-the-finish`).
- **Race 257 of seed 910307** looks like the rule for a loner: a neighbour whose datagrams come in clumps seems far. With clumps of 39, 90 and 120 ms it fails on 2 seeds of 40, 9 of 20 and 19 of 20.

A drawn test of waiting, leaving and finishing unranked showed that [X12](bugs/X-no-fix.md) reaches further than a second. A seat that heard the rest and was not heard had signed 132 frames past its screen. It then quit, and kept its place.

## With protocol 4

The search flagged 19 of 15,000 races, in batches of 1,000 on seeds 31001 to 31015. The first twelve were on the library of `47b4db9f`, and the last three had most of the fixes since.

| flags | what they were |
|--:|---|
| 7 | Half of the seats diverge, one of them a liar, and the sound half go back ([W15](bugs/W15-one-glitch-and-a-liar.md)). All pass now |
| 4 | A seat on the bench ([R7](bugs/R7-kept-on-the-bench.md)). One is fixed, and three are known issues |
| 2 | [R31](bugs/R31-a-straggler-completes-old-complaints.md) and [R32](bugs/R32-told-nothing-after-a-restart.md), both fixed |
| 2 | False alarms ([C4](bugs/C4-false-alarms.md)), both mended |
| 2 | The two open cases of [R8](bugs/R8-steady-seat-put-out.md) |
| 1 | A duel with no first lives that is run twice ([W1](bugs/W1-a-race-is-run-twice.md)) |
| 1 | A flooded seat whose record lacks its last standings. It had waited its minute, so this is taken for [X7](bugs/X-no-fix.md), but was not traced further |

The adversary had 1,500 races with each of one, two and three keys, on `47b4db9f` (seeds 32001 to 32009). It flagged one, a false alarm that is mended.

Two more searches, of 1,500 and 3,000 races (seeds 41001 and 41002), flagged none on `25a3eb3f`. One of 3,000 (seed 41003), with the fixes up to [R33](bugs/R33-a-stick-and-an-outage.md), flagged four, which `47b4db9f` fails too.
One is X7, by a jump of two clocks. The others were not traced: two seats that stay out, which looks like R7, and a longer delay, all on very far or failing lines.

With late claims kept ([W27](bugs/W27-a-fork-while-suspended.md)), and before the last mends of W19, searches of 1,500 and 3,000 races (seeds 2 and 77100431) flagged none. Nor did the adversary, in 300 races with each of one, two and three keys (seeds 77101 to 77103).

## After the first fixes of [the bugs](bugs/README.md)

On the library of `c69fe6f7`, with the excuse for a long bench taken out of the checker. The search of seed 35001 flagged 3 of 3,000 races: a seat on the bench ([R7](bugs/R7-kept-on-the-bench.md)),
inputs lost behind a full downlink ([R8](bugs/R8-steady-seat-put-out.md)), and a false alarm at the finish ([C4](bugs/C4-false-alarms.md)). That of seed 1 flagged 1 of 600, a seat that was out for too long.
The adversary found nothing in 600 races with each of one, two and three keys (seeds 35101 to 35103), by the checker as it was before.

## With resignations, the packed wire and stalls for overdue answers

| flagged, of races | just after `671e195` | `02b4584` | `bb89af8` |
|---|--:|--:|--:|
| the search | 67 of 12,400 | 28 of 13,400 | **108 of 61,600** |
| one key | 12 of 8,400 | 4 of 4,200 | **28 of 20,400** |
| two keys | 3 of 8,400 | 3 of 3,000 | **7 of 20,400** |
| three keys | 2 of 5,100 | 1 of 2,400 | **5 of 20,100** |

Four, three and four batches of the search ran out of time, probably in flooded races that crawl, and are not counted. None of the adversary's races had two results, denied a result, named an honest key or removed a timely seat.
The first two runs each found bugs of our own making that day, which are mended ([giving-up](giving-up.md), [leaving](leaving.md)). So did the third: a seat that had long been out was sure of no recent frame, so a bare quorum
that needed it could not strike (`long-suspended-and-needed-to-strike`). That mend, which is the last change to the library, has had no long search.

In the same run, 25,000 races of the public mix on 60 Hz displays kept every promise (`skidline sim scenarios/*.toml --races 5000 --seed S --set game.display_hz=60`, S from 2100027 to 2100031). A sixth batch was stopped before it was done.

These are the 108, by the checker's first complaint. We looked at about a dozen.

| | what the checker says | what we saw |
|--:|---|---|
| 41 | more than 2 frames undone | Not traced. Those of the run before were a second failure just after a first ([undone-frames](undone-frames.md)). |
| 19 | a steady seat lost an input, or was put out | Not traced. Among three, one spiking juror and one lost datagram are enough ([audit](audit.md)). |
| 18 | away for long, yet not removed | **Eleven of these had no result:** three that pass since the mend above, and eight with a window of 18 s or more, which a leaver can't outlast. Of the rest, those that we read went near the finish. |
| 10 | out for too long | Not traced. |
| 7 | gave up too soon, or beside a result | Three are duels, of which the one that we read had a player leave the lobby. In one, three glitches split six members evenly. |
| 5 | removed too soon | Three are within a tenth of a second of the window. One could be heard only through a seat that had just restarted. |
| 8 | others | Four raced through three checkpoints while divergent. Not traced. |

Of the adversary's 40, twelve are seats that settled different states. Those that we read in the first run were cut off, and shown other verdicts by a twin ([checker](checker.md)). One such seat was removed as divergent.
`data/open-races` has an example of several kinds, and not every race.

## With strikes and extra delays

| | races at `c91fdf5` | flagged | races at `b545b08` | flagged | two results, a denied result or an honest key named | a timely seat removed |
|---|--:|--:|--:|--:|--:|--:|
| the search | 40,850 | 145 | 14,000 | 37 | | |
| one key | 20,000 | 92 | 2,100 | 10 | 0 | 0 |
| two keys | 20,250 | 18 | 3,600 | 1 | 0 | 0 |
| three keys | 17,500 | 30 | 4,800 | 4 | 0 | 1 |

Eleven more batches were ended before they were done, and are not counted. The two that we looked into had races in which a liar floods most downlinks, and those crawl for minutes in the simulator.
The adversary breeds from its finds, so its flags come in families.

The old checker flagged one race in 20,000. Most of the rise is from two new demands, which the library doesn't always meet. These are the 145 of the first search.

| | what the checker says | what we saw in those that we traced |
|--:|---|---|
| 91 | more than 2 frames undone | The seat was firm, since its nearest juror measured just over 100 ms or its queue was full from the start. Or a juror acknowledged an input, and a strike came before its verdict. |
| 23 | a good line took a longer delay | Mostly duels, in which nobody can tell whose line is slow. |
| 11 | two seats settled different states | Undone frames again, of a seat that a bare quorum needed and so never suspended. It loaded a snapshot, or the race had no result. |
| 9 | out for too long, or not removed in time | A rejoin that took 5.0 to 6.8 s where about 5 are allowed. The rest were not traced. |
| 4 | no result, or no end | Two are mended, below. In the other two, glitches or liars on top of crashes seem to leave no sound quorum. |
| 7 | others | A steady seat lost an input or was put out. One removal was a false alarm. |

### What they taught

Each of these was a wrong assumption, and each has a race in `crates/lab/tests/faults/found`.

- **"A round that is under way will end."** Time in an early round didn't count toward giving up, so with too few voters in touch a peer waited for ever. Only the first 10 s of a round are now free.
- **"Doubters are other peers."** After a fork each side had a certificate, and each peer believed the *other* side's, since it didn't count its own dissent. The argument had counted it.
- **"A complaint is counted when it comes."** Four complaints were one short among eight. Two removals then made four a quorum, but nobody complains twice, and the race stood still for good.
- **"A minority is what a quorum can spare."** Among five those are two and one. Two liars told one peer that their logs were longer, and it stopped deciding frames.
- **"Giving up is a private decision."** Three liars of seven withheld the quorum until one honest peer gave up, and then helped the rest to time it out. [It is now agreed](giving-up.md).
- **"A certificate's rival has as many honest signers as a quorum has now."** A liar among three forked and left. Among the two who remained, one doubter was too few, since a quorum of two
  has two honest seats. But each certificate had been signed with the liar, at the height before (`two-certificates-among-three`).
- **"Frames after the last are no progress."** A window of 19 s at the finish, after a long cut, outlasted the peers' patience with no liar at all.
