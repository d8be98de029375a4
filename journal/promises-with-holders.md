# The promises, with holders and a party

[Release on holders](holders.md), [the outvoted juror](drops.md) and the party were new, so a tester who wrote none of them raced real processes under faults, and held the record to [the promises](../docs/promises.md).
That page has the verdicts. This one has every run. All were on 2027-01-08, in the optimised `dev` build, on five cores of a machine whose load was 80 to 170.

| code | |
|---|---|
| A | "Give the benchmark's iroh seats one another's addresses" |
| B | "Say in a presence what its signer holds", and the first mend below |
| C | "Stop counting holders at enough, and complete a sequel span by span", and all three mends |

## What it found

**A player by ticket could abort as a connection opened.** It befell the host or a guest in 4 of 18 runs under load, and in 6 of 12 lobbies of six that lost 30% of their datagrams. noq 1.6 panicked on writing a frame into a packet that was too short.
By its source, a batch of packets is cut to the length of the first, and the frame that sets how often to acknowledge is written into a second probe without asking whether it fits. That frame was inferred, and not seen. Version 1.7 changes no such check.
With batches off, 0 of 18 and 0 of 12 aborted. The cost in CPU was not measured. `heavy_loss_as_connections_open_aborts_nobody` failed 1 of 2 times without the mend, and 0 of 3 with it.

**A split left a cup with two leaders for good.** Four members were split in halves for 13 s, and each half ran a race 4. Each member believed its own result for that number. Now the race that more members have scored counts.
To count both was rejected, since one who sat a race out could then claim a win over made-up keys. Two who sit out a duel can still unseat it with one of their own.

**A host could draw seeds without being named.** This was found by reading. It shows its call to one guest, keeps that vouch and withdraws, and then shows the same call to the other. Each guest named only the other.
No guest can tell that from a seat that is really late, so `CalledOff` now always names the host too.

Left alone: a member that is paused while its race ends sits in that race for a minute, though its party shows that the rest have gone on.

## The rig

| code | cases | seed | races | with a result | a peer held up over 100 ms | failed |
|---|---|--:|--:|--:|--:|---|
| A | every third | 101 | 150 | 126 | 123 | 5: `p8-wifi` stalled 20.7%, and `deaf-15s`, `b-sleep-9s`, `b-away-10.4s` and `house2-blips` returned in 14.3, 7.3, 23.6 and 10.3 s |
| A | crashes, cuts and calm, at delay 2 | 102 | 37 | 37 | 32 | 1: `p8-storm` returned in 8.5 s |
| A | the same at delay 4 | 104 | 37 | 36 | 30 | 5: `kill-3-pause-1`, `region3-2s`, `house2-blips`, `cut-9.5s` and `mixed` returned in 6.2, 7.0, 7.4, 22.2 and 14.5 s |
| A | restarts with a state of 1 MiB | 105 | 18 | 18 | 8 | 1: `p4-during-rejoin` returned in 6.2 s, of which 3 s came before its load |
| B | the first 11 of those again | the same | 11 | 11 | 10 | 1: `p8-wifi` stalled 9.6% |
| C | `--short` | its own | 16 | 14 | 0 | none |

The slow returns of the first three rows had a peer held up for 0.4 to 1.2 s. They were run again to tell overload from a fault, with holds of up to 0.3 s, and the verdicts count only the first runs.
The 1 MiB race had no overload. `p8-wifi` was never run without it, so its limit of 5% is neither shown nor refuted.

## The audit

| code | races | |
|---|--:|---|
| A | 16 | Its spoiling crashed, since two silent seats no longer bring a strike. One race had no result, while its proxy stood still for up to 7 s |
| A | 8 | Stopped: the tester had given it a decoder that was newer than the program |
| B | 8 | The spoiling crashed likewise, as the tester had run the old scenarios by mistake |
| B | 32 | With three silent seats. Every promise held, and all 112 spoiled records were noticed |

## The party

[`member.rs`](data/promises/member.rs) is one member on loopback. It loses a twentieth of what it sends, and plays back old datagrams, its earlier lives' too.
[`cups.py`](data/promises/cups.py) kills, pauses, cuts off and splits 2 to 8 of them for up to 13 s, half of the time as a race is being agreed. It restarts half of the killed with no race's folder.

| code | seeds | faults, and those on the host | starts, results | messages got | datagrams | broken |
|---|---|---|---|--:|--:|---|
| A | 0 to 11 | 89, 63 | 169, 165 | 166,170 | 763,146 | the cup of seed 8 |
| C | 8, 15, 104 to 107 | 29, 19 or more | 87, 87 | 96,909 | 365,755 | nothing, and in each both sides of a split had raced under one number |

Three of the four races with no result lost their quorum to restarts (X3). The fourth was a duel whose host was killed as it loaded, and was called off. No member lied, so the seed was checked only for being the same for all, and new each time.

[`heats.py`](data/promises/heats.py) runs three heats of `host` and three `join`s, with one kill or pause at the card, in the race or in the next lobby.
On A, its own error left 11 of 18 runs unjudged but for their aborts. Of the other 7, two aborted and five held. On B all 18 held: one roster and one result for each heat, and no first life twice.

## The changed tests, read a second time

| change | verdict |
|---|---|
| "Aim the fault tests at a jury that outvotes one juror" | As strict, for the new rule, but for the next row. The five scenarios that now have three liars also pass the checker with their old two, on three races each |
| In it, 4 stalled frames for 3 in `wrong_guesses_and_waits_are_counted` | **Looser, and not explained.** It is 4 with release on holders switched off too |
| "Let the checker accept a leave at once after the window" | Right, but any fault that had ever befallen the leaver excused it. Now a pause or a cut must have outlasted the warning. 200 searched races pass |
| The checker's limits for an eager screen | The same as before at any other finality |
| The timed model's two excuses for kept frames | Right: they are for a struck seat, and for strikes that were already beyond the bound |
| The audit's spoiled races, the lobby's, the league's, the routers', and the liars' ports | As strict or stricter |
| Unit tests that went with [their rules](deleted-rules.md) | Rightly gone. The two tests there that pass only by their seed still do |
