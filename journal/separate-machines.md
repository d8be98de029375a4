# On eight separate machines

## With strikes, extra delays and the packed wire

At `88af558` we ran ten races of 100 s at once on eight separate machines of two cores, on 60 Hz displays, with an MTU of 1,500, the delays of `world` and 1% loss. One machine's line lost 5% more, and had 40 ms of jitter. One region
was cut off for 7 s, one machine was paused for 7 s, and one lost power for 4 s. All ten finished with one result, and all 40 absences ended in a return. The worst steady seat stalled 1.14% in the median race and 1.18% in the worst, with a
freeze of 583 and 600 ms, when the two were cut off together. Nothing shown was undone. Upload was 342 kbit/s, and the result took 382 ms.

`fleet gather` at first said that all ten broke promises 3 and 4. Since the checker was rewritten it has gone by `faults.jsonl`, which `gather` didn't write, so it took the described faults never to have happened. We first blamed our estimate of when the power went, and
moved it from 60.5 s to the 60.1 s that the traces show, which changed nothing. `gather` now writes that file, and with it the same traces hold every promise.

## With the roll, on displays

At `f11fef1` we ran ten races at once on eight separate machines of two cores, with `fleet plan --display-hz 60` and an MTU of 1,500.
They were in four regions, with the delays of `world` between them, 1% loss and no added jitter. Then we ran ten of 100 s with faults.
One machine's line had 600 kbit/s for each race, both ways. One region was cut off for 8 s, one machine was paused for 8 s, and one
lost power for 6 s. Every promise held in all twenty, and all 40 absences ended in a return.

| median and worst race | stall % | bystanders' stall % | freeze ms | upload kbit/s | result wait ms |
|---|---|---|---|---|---|
| no faults, the machines | 0.03, 0.08 | the same | 33, 33 | 424, 443 | 329, 334 |
| no faults, `sim` | 0.03, 0.06 | the same | 33, 33 | 428, 439 | 349, 372 |
| faults, the machines | 2.06, 2.34 | 1.16, 1.40 | 650, 733 | 470, 487 | 331, 347 |
| faults, `sim` | 2.43, 2.76 | 1.71, 1.84 | 783, 800 | 445, 461 | 379, 429 |

The simulator is a little gloomier than the machines with faults, and we did not find out why. 

## The first design

> The rest of this page is about the first design. Each peer's own judgement of a nuisance gave way to the roll's budgets
> ([roll.md](roll.md)).

The simulator and `race` share one network model and one machine, so neither can show what both leave out. We ran 50 races
at once on eight separate machines, one seat of every race on each ([docs/hosts.md](../docs/hosts.md)), in four regions with
an MTU of 1,500. The network between them was set to the delays of `world`, 20 ms of jitter each way and 2% loss. Each was a
virtual machine of four cores, about half of one going on its traffic. Their speed varied from run to run.

## With no faults

60 s races, the worst seat of each. Median and worst race:

| | stall % | lag, median | lag, p99 | upload kbit/s | result wait ms |
|---|---|---|---|---|---|
| **the machines, 50 races** | 0.557, 0.853 | 6.43 | 6.84, 7.47 | 658, 682 | 425, 496 |
| the machines, 5 races | 0.028, 0.140 | 6.43 | 6.54, 6.56 | 645, 650 | 395, 399 |
| `sim`, the network as it was set | 0, 0.028 | 6.43 | 6.44, 6.44 | 574, 595 | 359, 418 |
| `sim`, as it was measured: 17 ms more delay, 6 of jitter | 0.084, 0.168 | 6.43 | 6.44, 7.03 | 662, 680 | 407, 502 |
| and every seat held for 4 ms, five times a second | 0.191, 0.307 | 6.43 | 6.45, 6.75 | 663, 686 | 408, 466 |
| and woken 5 ms late at p99 | 0.307, 0.503 | 6.44 | 6.75, 7.41 | 661, 686 | 415, 475 |

- **This network keeps packets in order, so under load its jitter is delay.** A probe on the longest link saw a median round
  trip of 252 ms when idle and 267 ms under 50 races, with nothing overtaken. That is 133 ms one way on every packet. It
  explains all of the upload and most of the result wait. Measure a link under load before writing its scenario.
- **The simulator woke every peer on time.** The machines were 5 ms late at p99, so scenarios now have `wake_late_ms`. We
  expected that to explain the stall, but alone it adds only 0.03 points. It counts together with the network's tail (14 to
  24 ms over the least delay at p99.9). Both give 0.31% of the 0.56%; the rest is unexplained.
- **Two later runs were far worse: 47% and 43% stall.** One machine, apparently starved by its host, woke its peers 54 to 67 ms
  late at p99. Every promise held and every race finished, and that seat was suspended about four times a race. But the
  figure is the worst seat's, so we have no clean run of this table on later code.

## With faults

100 s races. One region was cut off for 9 s, one machine paused for 9 s, and one lost power for 9 s and had its peers
restarted. A fourth had its wall clock set back 3 hours, forward 27 and back 24, to no effect.

| steady seats, median and worst race | stall % | freeze ms | upload kbit/s | result wait ms |
|---|---|---|---|---|
| the machines, first run | 1.32, 4.32 | 390, 1,286 | 597, 626 | 415, 481 |
| the machines, later, with the trial changes below | 1.20, 2.47 | 374, 543 | 583, 611 | 415, 473 |
| `sim`, as measured | 1.22, 1.35 | 374, 391 | 610, 679 | 416, 528 |

Every promise held both times, and all 200 absences of each run ended in readmission: in the second, 9.6 to 10.9 s after
the cut. The 1,286 ms is not explained. One seat held three more inputs of the dead one than the rest, they didn't get them
in time, and it had to rejoin. It did not recur in 550 further power cuts of a peer, on later code, nor in 300 simulated races.

## A power cut everywhere ran races twice

We cut the power of all eight machines as the results were coming in, and restarted the peers. In three such runs, none of
the 670 results that had been reported was lost, while a file that had not been synced was.

But in the first run, 14 races that nobody had saved yet **were raced again from frame 0**: eight fresh processes are a
quorum for the start. Had one or two seats saved the first result, there would have been two valid ones.

| option | |
|---|---|
| a start needs all eight | one absent player would cancel every race, and eight can still restart |
| a restarted peer believes any peer that says the race has begun | one liar could cancel every race |
| note on disk before voting on the start | three restarts in the lobby would cancel the race |
| **note on disk once the start is known** (e2e8b30) | a result takes five seats that have the note, which leaves three for a start that takes six |

The note is synced in the background, and waited for at the finish. In the two runs since, such races ended `no_quorum`.
Six seats that all lose their disks as well can still race again. A peer that finds its result on disk reports it and
ends, so it doesn't hand it to a restarted peer that lacks it.

## A penalty that only some peers see froze the race

To chase the 1,286 ms we cut one machine's power five times in a minute, for 3 s each. That found something else: freezes of
up to 2 s, two healthy seats suspended, and in one race a seat that was never readmitted. With the measured network, `sim`
did the same in about one race of a hundred.

Each peer judges a nuisance by its own link. On links at the limit, the three farthest peers took the dead seat for one and
refused it for 4 s. The other four voted to readmit it, which binds a voter to stop at the frame named, so everyone froze
until a release, again and again. Those four were then held to have asked in vain, and were no longer waited for.

We tried three changes. None of them was merged then.

1. Ignore an earlier life's knock, which can displace the new one while it is being relayed. This was our first guess. It
   does happen, but it was not the cause.
2. A peer's report names the seats that it is keeping out, and nobody moves a readmission that can't get a quorum.
3. A seat that has simply dropped out serves no nuisance's penalty.

| five restarts of one seat | broken races | freeze ms, p99 | freeze ms, worst | stall %, worst |
|---|---|---|---|---|
| `sim`, no change | 0 of 300 | 1,243 | 2,078 | 27.9 |
| `sim`, 1 | 2 of 300 | 642 | 2,995 | 41.3 |
| `sim`, 1 and 2 | 0 of 600 | 394 | 775 | 7.5 |
| `sim`, all three | 0 of 600 | 396 | 725 | 7.6 |
| the machines, no change | 1 of 50 | | 2,041 | 25.3 |
| the machines, all three | 0 of 50 | | 541 | 3.8 |

But they make another fault more likely. Run with other seeds, `signed-past-the-third-checkpoint.toml` (two seats that never
vote, on very slow links) removes a divergent seat too late in 71 of 500 races as it is, and in 100 of 500 with 1 and 2. With
all three it was 21 of 30, against 8. We suspect that readmissions get ahead of the removal, as rulings come one at a time.

Since `5c12447` the five restarts are a test, `penalty-that-half-see.toml`. Run again in `sim` with `--races 300 --seed 1`, it broke
no promise: all 1,500 rejoins worked, the longest freeze was 396 ms and the worst stall 5.6%. It was not run again on the machines.
The second change has since been merged after all, for another reason (`fault-search.md`).
