# Four designs that lost

Each was tried in the simulator on `f667d6cb`, to which [the patches](data/lost-designs) apply. They have no tests, and their switches are in the environment. Lag is in frames, and stall in per cent.

## A drop in one crossing

About 60% of wired players' stall is a frame that waits for words on a drop. A frame with no drop stands on [its holders](holders.md), in one crossing. So could one with a drop, once every other seat has signed "lacked"?

A strike may hear only the owner and four of the other seven, and one of those may lie. If the cell was released as counting on `c` holders besides its owner, the strike sees at least `c − 4` "had"s. If it was released as dropped on `d` lacks, it sees at most `8 − d`.
To tell those apart takes `c + d ≥ 13`. [`fast_drop.py`](data/lost-designs/fast_drop.py) tries every case of one cell. With all seven lacks, a cell needs 5 holders with no liar, 6 beside one that acknowledges and then lacks, and **7 for today's guarantee**.

| 200 races of the population, seed 9100417 | everyone: lag, stall | wired on one continent: lag, stall |
|---|---|---|
| as it was | 7.71, 0.506 | 6.45, 0.125 |
| with 7 holders (`T=F2`) | **8.12**, 0.433 | 6.55, 0.069 |
| with 5, which is unsafe (`T=F2,H2`) | 7.71, 0.436 | 6.44, 0.058 |
| no such drop, but poor lines are remembered | 7.77, 0.462 | 6.41, 0.057 |

So it gains no more than to remember poor lines, and far wired players pay 1.4 frames for it. The wrong guess was that to hide the drop would bring a race near a server's: with the screen ahead of the clock, even the unsafe bound had a lag of 5.3, against 2.8.

Only the timing was built. A halt would have to say which cells its signer has lacked, and a strike list the dropped cells of the frames that it keeps. The argument covers one cell and no restart, and that every stall ends was not shown.

## Twenty-four seats

Room for 32 takes 25 lines. A seat's datagrams, its CPU and the others' mishaps grow as the seats do, and its reports and changes of mark as their square.

| one race of 12 s, with a button | 8 | 16 | 24 | 32 |
|---|--:|--:|--:|--:|
| datagrams a second on `metro` | 420 | 917 | 1,395 | 1,873 |
| kbit/s with no cap | 271 | 628 | 1,010 | 1,443 |
| lag under a cap of 950 kbit/s: `metro`, `world` | 6.0, 10.4 | 6.3, 10.6 | 7.2, 12.8 | 9.4, 14.9 |

These are wired players in races of 30 s from the population of seed 77: 40 races of eight, and 6 of each other row. [All the runs](data/lost-designs/more-seats.txt).

| | stall, mean and worst | lag | median kbit/s |
|---|---|--:|--:|
| 8 seats | 0.25, 2.9 | 6.8 | 286 (mean) |
| 16 | 0.50, 1.0 | 6.5 | 670 |
| 24 | 2.56, 5.0 | 12.1 | 944 |
| 24, at best | 0.23, 0.9 | 8.6 | 1,163 |
| the same at 30 datagrams a second | 0.96, 1.8 | 12.1 | 884 |

*At best* keeps every rule of the majority. It has no cap, thin seats send through their two nearest, wireless seats sign early from the start, and [the jury loses its worst lines first](juries.md). That last took the stall from 1.18 to 0.24, and is now built for all.
Wireless players pay: everyone's mean lag is 10.5, against 7.2 among eight.

**Twenty-four stall as little as eight, or fit 1 Mbit/s, but not both.** At 60 a second, headers, reports and chain links alone are about 800 kbit/s. Sixteen would fit. The checker did not finish a race of 24 across the world, since it tried every group of seats for a quorum. That is mended.
An input delay of 8 did not help: stall went from 1.36 to 1.46, and lag from 9.6 to 10.5.

## A small jury

Among 24, let seven seats judge every input (`COMMITTEE`, `JURY`). At the full rate it stalled as the best above does, 0.25, and saved 8% of the upload. At half rate it had 0.47, a lag of 11.3 and 642 kbit/s.
But six liars on it could drop an honest seat's inputs, where that takes 13. Its seats were chosen with hindsight, and never changed. The wrong guess was that a large race needs one: spikes alone don't defeat a full jury, only more poor lines than it can spare.

## A star of hubs

Let those seven also make frames final, and carry everyone's inputs (`COMMITTEE_HOLDS`, `HUBS`). The rest then send 360 kbit/s, and the hubs 2.5 Mbit/s. But wired players stalled 5 to 14%, which was not traced.
And four seats would decide what is final, which gives up the rule of the majority.
