# How many races one machine holds

The aim: a metro peer within 3 times the CPU of a bare UDP peer and within 8 MB, and 400 races at once on 32 cores with a p99 stall
of at most 0.1%. **Today none is met. The machine holds about 150 at full pace and 250 at half: see the last section.** Before marks and drops the first two
were met, and it held 200. Unless it says otherwise, figures are from an idle virtual machine with 32 AMD EPYC cores, at `662a19c` built with one code generation unit.

## The floor

`skidline race --floor` runs bare peers beside the real ones: a wake-up, one `recvmmsg` and one `sendmmsg` of seven in each frame.
Here they take 0.45 to 0.52% of a core. A real peer, with its game, network model and trace, takes 2.6 to 2.9 times that.
The margin is thin: races of 12 s on another, busy machine gave 2.5, 3.1 and 3.2.

## Where it breaks

![Stall, scheduling delay and CPU against the number of races](data/density.svg)

`tools/density.py` made [the table](data/density.tsv) and the plot, from one run of 25 s metro races at each size. In races
that short, one missed refresh is 0.067%.

| races | stall %, median | p99 | woken late ms, p99 race | cores asked for, at 1.3% a peer |
|---|---|---|---|---|
| 150 | 0 | 0 | 0.6 | 16 |
| 200 | 0 | 0.068 | 1.1 | 21 |
| 250 | 0.33 | 1.0 | 9.4 | 26 |
| 300 | 1.4 | 2.6 | 18 | 31 |
| 400 | 28 | 35 | 61 | 42 |

Every promise held in every run, also at 400, where 25 seats were suspended for being late. From 250 on, the delay is over the
4 ms at which `race` says that the machine was overloaded.

The cause is plain CPU, not the launcher or the checker, which runs after the last race. `perf` over the whole machine at 400 gave
40% to the kernel, about a quarter to Ed25519, and the rest to a flat profile with no function of ours over 3%. The machine keeps
time up to about two thirds full, so 400 races need a peer of 0.65%. The floor and the signatures alone are 0.8%. That leaves
fewer signatures (a chain for each value of a one-button input would need almost none), cheaper system calls, or 64 cores.

## Tried, and not kept

| | result |
|---|---|
| Pinning the eight peers of a race to one core, for warm caches | 3% less CPU, but they queue behind each other: p99 stall 0.34% at 200, against 0.068% |
| Traces in memory, not on disk | the same at 200 (0.067%). In overload the worst freeze fell from 1,326 to 298 ms |
| No address randomisation; `SCHED_BATCH` | no less CPU (on a host that was not quiet) |
| Whole-program LTO | about 5% less CPU (same host), for a build of over two minutes |

The wrong guess was that bouncing between cores made a real peer so much dearer than a simulated one. Reusing the buffers of
datagrams was kept, but its gain is within the noise.

## Memory

A peer has about 1 MB of its own. The rest is code that all peers share, and the kernel maps nearly all of it whether it runs or
not. So linking in the window and other commands took a peer from 6.7 to 8.5 MB. One code generation unit brought that to 7.4, or
8.1 for a freshly copied program, and libraries that run only at start-up are now built for size: 7.3 and 8.0. Mind this when adding to
the program.

One real race of 30 minutes, on a busy machine and before replays were written: every promise held, and upload was 374 kbit/s.

| seat 0 after | 20 s | 200 s | 10 min | 20 min | 30 min |
|---|---|---|---|---|---|
| resident kB | 7,544 | 7,584 | 7,600 | 7,544 | 7,496 |
| its own kB | 992 | 1,032 | 1,048 | 1,056 | 1,072 |

No seat passed 7.8 MB. The private part crept up by 28 to 40 kB after the first 200 s, under half a byte a frame. That may be
the heap's high-water mark, but it was not traced. With replays, the first 12 minutes looked the same.

## Processes against the simulator

Eight races of each public scenario with the same seeds, all 56 at once. Median stall, in percent:

| | metro | world | jitter | edge | wifi | dropout | beyond |
|---|---|---|---|---|---|---|---|
| `race` | 0 | 0.36 | 0.03 | 0.25 | 0.92 | 1.17 | 1.12 |
| `sim` | 0 | 0.33 | 0.03 | 0.22 | 0.90 | 1.18 | 1.17 |

The 0.1% that metro stalls on a busy machine is the machine's. `sim` takes 1.17 s of CPU for a race of the public mix, checked.

## The peak

`skidline sim scenarios/*.toml --races 30000 --seed 20270104`, with the code of `e93ef1d` built without link-time optimisation:
**26 min 35 s and 377 MB** on 32 cores that were also building and testing, 38,576 CPU seconds in all. Every promise held in every race.

| | races | stall %: median | p99 | worst | freeze ms: p99 | worst |
|---|---|---|---|---|---|---|
| metro | 8,622 | 0 | 0 | 0 | 17 | 17 |
| wifi | 8,575 | 0.84 | 2.73 | 4.52 | 777 | 1,509 |
| world | 7,127 | 0.31 | 0.56 | 0.75 | 141 | 175 |
| jitter | 2,807 | 0.03 | 0.11 | 0.17 | 67 | 118 |
| dropout | 1,445 | 1.18 | 1.56 | 2.74 | 407 | 591 |
| edge | 1,146 | 0.27 | 0.41 | 0.46 | 50 | 58 |
| beyond | 278 | 1.14 | 2.18 | 2.50 | 67 | 69 |

## Again, at `1e29194`

200 races, timed alternately with `4401af9` on a quiet machine: p99 stall 0.056, 0.028 and 0.056%, against 0.488 (the host was
busy), 0.028 and 0.028%. Every promise held. One run on a machine with busy neighbours gave 0.36%.

## With marks and drops, at `e4871c6`

The aim was 300 races. **It is missed, and the machine holds fewer than before: about 150, and those not in every run.** A peer
[costs a fifth more](cpu.md), and 300 races would ask for 39 cores. Timed alternately on a quiet machine with 32 Zen 3 cores, in `metro`
races of 25 s. The p99 stall of each run, in percent:

| races | `503df00` | `d153ba8` | `e4871c6` |
|---|---|---|---|
| 150 | | 0 | 0.135, 0.202, 0.068 |
| 175 | | | 0.202, 0.327, 0.135 |
| 200 | 0.134, 0.202, 0.067, 2.4 (the host was busy), 0.068, 0.068 | 0.47 | 0.405, 0.403, 0.537 |
| 250 | 0.54, 0.60, 1.01 | 7.5 | |
| 300 | | 47 | |

Every promise held in those runs. **But in deep overload a check has failed, and the cause is not known.** Two more runs at `d153ba8` ended in
failure, one at 250 races and one at 300, and their output was lost. At `29b6e6b`, runs of 250 and 275 held. In one race of a run of 300, with
peers woken 70 to 106 ms late and half of all refreshes stalled, the checker said:

```text
promise 2, seat 6, frame 1483: loaded a snapshot while healthy, at frame 1458
```

It found nothing else wrong in that run. The traces were not kept. Our guess is that the seat settled its own input on trust, was held by the
operating system until that was dropped, and had to rejoin. To look for it again:
`skidline race scenarios/metro.toml --set seconds=25 --races 300 --out DIR`.

## After the savings, at `f66096c`

The aim was 210 races at a p99 stall of at most 0.15%. **It is missed: 150 held in one run of three, and 175 in none.** A peer [costs what it did](cpu.md) at
`75363f0`, and 210 races ask for 30 cores of the 32. `tools/density.py measure`, on `metro` races of 25 s, on a quiet machine with 32 AMD EPYC cores. Its cores waited for
their host for 47, 134 and 522 s in all during the three runs, so the last says more of the host than of the program. The p99 stall of each run, in percent:

| races | first | second | third |
|---|---|---|---|
| 150 | 0.068 | 0.47 | 41 |
| 175 | 0.47 | 28 | 51 |
| 210 | 31 | 33 | 55 |

Every promise held in all nine, with up to 207 suspensions in one.

## Version 5, at `69f7f7a0`

The aim was to hold no fewer than 150. **It is missed: 150 races held in no run, and the machine holds about 100.** At 2.6% each, 1,200 peers ask for 31 cores of the 32.
Every race below finished, every promise held, and nobody was removed, in deep overload too.

Old is `b1fb6974`. Old and new ran alternately, three times each, in the `dist` profile, on an otherwise idle virtual machine with 32 AMD EPYC cores and no AVX-512 IFMA. Each cell has the three runs in order.
The cores waited for their host for 53, 7 and 1,377 s in the old runs, and 8, 2 and 1,060 s in the new. So the third of each says more of the host than of the program.

The command is `skidline race scenarios/NAME.toml --races N --set seconds=25 --seed 1 --floor`. `world` and `jitter` ran at the same time. Stall and upload are of a race's worst seat, and CPU and lag are means.

| races | | CPU, % of a core | a bare peer's | median upload, kbit/s | stall %, median | p99 | lag, frames |
|---|---|---|---|---|---|---|---|
| 50 `metro` | old | 2.68, 2.44, 2.38 | 0.52, 0.48, 0.47 | 306, 306, 306 | 0, 0, 0 | 0, 0, 0 | 6.44, 6.43, 6.43 |
| | new | 2.68, 2.49, 2.98 | 0.51, 0.48, 0.57 | 308, 308, 308 | 0, 0, 0.07 | 0, 0, 0.34 | 6.43, 6.43, 6.44 |
| 20 `world` | old | 3.60, 3.26, 4.49 | 0.52, 0.48, 0.70 | 427, 422, 483 | 0.20, 0.20, 21 | 0.54, 0.41, 24 | 9.91, 9.87, 12.31 |
| | new | 3.58, 3.45, 4.58 | 0.53, 0.50, 0.81 | 407, 411, 414 | 0.20, 0.20, 0.74 | 0.40, 0.47, 0.92 | 9.91, 9.90, 10.15 |
| 20 `jitter` | old | 3.68, 3.30, 4.64 | 0.52, 0.48, 0.66 | 581, 583, 636 | 0.27, 0.34, 20 | 0.47, 0.61, 24 | 10.72, 10.75, 12.59 |
| | new | 3.67, 3.55, 4.73 | 0.53, 0.50, 0.78 | 579, 589, 586 | 0.34, 0.27, 0.81 | 0.47, 0.47, 1.21 | 10.65, 10.69, 10.75 |
| 150 `metro` | old | 2.57, 2.69, 2.25 | 0.52, 0.50, 0.56 | 396, 310, 396 | 46, 2.8, 74 | 52, 9.8, 83 | 12.96, 6.42, 23.96 |
| | new | 2.68, 2.67, 2.36 | 0.51, 0.49, 0.56 | 361, 347, 382 | 22, 13, 69 | 29, 19, 76 | 8.64, 7.02, 19.51 |

A `metro` peer had 12.6 MB resident in each run of 50. The runs of 150 had 218, 1 and 684 suspensions on the old code, and 75, 45 and 520 on the new.

Then 150 races of the public mix, at their full length: `skidline race scenarios/*.toml --races 150 --seed 1 --floor`. Peers were woken 23 to 52 ms late in a scenario's median race, and 119 to 179 ms in the third runs.

| median stall, % | races | old | new |
|---|--:|---|---|
| `metro` | 28 | 26, 9.7, 71 | 23, 12, 66 |
| `wifi` | 30 | 28, 12, 71 | 25, 16, 67 |
| `world` | 41 | 29, 13, 74 | 27, 16, 70 |
| `home` | 25 | 26, 13, 73 | 25, 16, 68 |
| `jitter` | 8 | 26, 13, 69 | 25, 16, 64 |
| `edge` | 7 | 31, 13, 75 | 27, 15, 72 |
| `crash` | 5 | 22, 12, 64 | 23, 14, 65 |
| `dropout` | 5 | 36, 18, 82 | 34, 25, 75 |
| `beyond` | 1 | 34, 15, 77 | 28, 19, 79 |
| suspensions, in all | 150 | 96, 115, 1,471 | 118, 117, 1,051 |

100 `metro` races of 25 s ran on a second machine of 32 EPYC cores, with `0b0f2b37` as new. Only one run of the six met the first aim's p99 of 0.1%. Nothing between 100 and 150 was tried.

| | CPU, % of a core | a bare peer's | stall %, median | p99 | woken late ms, p99 race | lag, frames | suspensions |
|---|---|---|---|---|---|---|---|
| old | 2.99, 2.99, 3.08 | 0.57, 0.56, 0.58 | 0.13, 0, 0.07 | 0.33, 0.07, 0.44 | 5.6, 1.7, 5.1 | 6.44 in each | none |
| new | 3.04, 3.02, 3.00 | 0.56, 0.56, 0.56 | 0.07, 0, 0 | 0.20, 0.27, 0.20 | 3.9, 2.7, 2.7 | 6.44 in each | none |

## Between 100 and 150, at `d295cbe4`

**The machine still holds about 100.** This is one run of each, by the same command, in the `dist` profile, on 32 virtual AMD EPYC cores with no other work. Their host took 2 to 10% of their time. Every promise held, and nobody was removed.

| `metro` races | CPU, % of a core | a bare peer's | stall %, median | p99 | woken late ms, p99 race | suspensions |
|---|--:|--:|--:|--:|--:|--:|
| 100 | 3.00 | 0.58 | 0.34 | 0.60 | 7.5 | 0 |
| 125 | 2.68 | 0.54 | 19 | 26 | 43 | 7 |
| 150 | 2.31 | 0.54 | 51 | 57 | 109 | 46 |
| 150, with [one layout of memory](cold-peers.md) | 2.45 | 0.53 | 29 | 36 | 74 | 25 |

At 3% each, 1,200 peers ask for 36 cores. To fill the machine no more than 100 races do, a peer would have to take 2%.

## Refusing to collapse

`race` used to launch a race in every 10 ms, whatever came of it. Now a peer that is usually woken 2.5 ms late tells the launcher. That slows as complaints come, and stops while a tenth of the peers complain.
It also slows as the machine fills, since a race takes a second to make its weight felt. Its peers take [half pace](half-pace.md) a little before they complain. As many races as there are cores always run, since other programs may be to blame.

The first trial was one run of each row, in races of 20 or 25 s launched 15 ms apart, on a guided build that took 2.35% of a core:

| races | | stall %, median | p99 | lag |
|--:|---|--:|--:|--:|
| 150 | full pace, with the slack alone | 5.3 | 14 | 6.5 |
| 150 | half pace when woken 2.5 ms late | 0.47 | 1.1 | 7.8 |
| 200 | the same | 16 | 23 | 8.9 |
| 200 | half pace from the start | 0.34 | 2.0 | 8.4 |
| 250 | half pace when woken 2.5 ms late | 52 | 66 | 12.0 |
| 250 | when woken 1.2 ms late | 7.3 | 15 | 8.7 |
| 400 | 2.5 ms, and held back at a fifth of the peers: 271 ran at once | 9.3 | 29 | 8.7 |

So the slack alone does not hold a machine that is asked for 28 cores, and half pace must come before the collapse: it does not end one. Four things were then changed together, and were not timed one by one.
Half pace begins at 2 ms, a crowded node wakes for no datagram, launches slow as the machine fills, and they stop at a tenth.

## The last table, at `8675b62a`

**Of the four aims for CPU and races, none is met in three runs of three.** The machine does hold 250 races, where 150 collapsed it.

| aim | three runs | |
|---|---|---|
| a peer at 2.0 times the model | 2.39, 2.44, 2.46 by `tools/pgo`. It was 3.1 | missed |
| a `Player` over ICE at 2.0 | 2.70, 2.58, 2.82, with no profile | missed |
| 150 races with no added lag, at a p99 stall of 0.25% | 0.28, 0.46, 0.38%, and the second went to half pace | missed |
| 200 at 0.5% | 0.71, 0.70, 0.71% | missed |
| 250 at 1.5% | 0.75, 2.68, 0.71% | in two runs of three |
| a stick's upload at 280 kbit/s | 274, [simulated](half-pace.md#half-pace) | met |
| nobody put out in 1,000 races of `jitter` at half pace | nobody, though two took a longer delay | met |

All is from one quiet machine with 32 AMD EPYC cores, by `skidline race scenarios/metro.toml --set seconds=40 --races N --floor`, on seed 1. Old is `34e85cc2` in the `dist` profile, and ran alternately with the new.
Each cell has the three runs in order. The cores waited for their host for 116, 3 and 2 s in the old runs, and 5, 16 and 6 s in the new. *Lab* is `tools/pgo --lab`.

| 12 races of each, side by side | % of a core | its model | times that | saves, of the row above |
|---|---|---|---|---|
| old | 2.78, 2.63, 2.82 | that of the next row | 3.13, 3.10, 3.09 | |
| `dist`, with the sleeping node | 2.43, 2.34, 2.48 | 0.89, 0.85, 0.91 | 2.74, 2.76, 2.72 | 12, 11, 12% |
| `tools/pgo` | 2.09, 2.04, 2.18 | 0.87, 0.83, 0.89 | 2.39, 2.44, 2.46 | 14, 13, 12% |
| lab | 1.95, 1.90, 2.02 | 0.83, 0.80, 0.87 | 2.34, 2.37, 2.33 | 7, 7, 7% |
| lab, at half pace | 1.31, 1.27, 1.32 | 0.83, 0.82, 0.86 | 1.59, 1.55, 1.54 | 33, 33, 34% |

A real `Player`, by `transports metro --ways bare,udp,ice --seconds 15` in the `dist` profile, took 2.07, 1.83 and 1.96% over UDP, and 2.36, 2.02 and 2.28% over ICE. Models beside it took 0.88, 0.78 and 0.81%.
`search --races 96 --seed 10` took 119, 115 and 118 CPU seconds with `dist`, and 100, 100 and 103 with the profile.

| build | races | at once | % of a core | stall %, median | p99 | woken late ms, p99 race | lag | suspensions | races with C334 |
|---|--:|---|---|---|---|---|---|---|---|
| old | 100 | not counted | 3.24, 3.02, 2.99 | 6.4, 0, 0 | 9.7, 0.08, 0.04 | 24, 1.3, 1.4 | 6.5, 6.4, 6.4 | 12, 0, 0 | 100, 0, 0 |
| old | 150 | not counted | 2.65, 2.69, 2.69 | 41, 33, 12 | 48, 44, 16 | 82, 75, 44 | 9.9, 9.1, 6.6 | 95, 77, 65 | 150, 149, 145 |
| `tools/pgo` | 150 | all | 1.53, 1.72, 1.64 | 0.24, 0.13, 0.16 | 0.67, 0.38, 0.42 | 4.6, 3.9, 4.0 | 8.0, 7.7, 7.8 | none | 4, 0, 0 |
| lab | 150 | all | 2.17, 1.52, 2.18 | 0.04, 0.21, 0.17 | 0.28, 0.46, 0.38 | 2.0, 4.2, 2.3 | 6.4, 7.9, 6.4 | none | none |
| lab, with `TMPDIR` in memory | 150 | all | 2.16, 2.15, 2.15 | 0.04, 0.13, 0.04 | 0.08, 0.41, 0.13 | 1.8, 2.0, 1.6 | 6.4 in each | none | none |
| lab | 200 | all | 1.56, 1.66, 1.51 | 0.29, 0.38, 0.33 | 0.71, 0.70, 0.71 | 5.1, 7.4, 5.2 | 7.7, 7.9, 7.9 | none | 1, 1, 6 |
| lab | 250 | all | 1.41, 1.45, 1.41 | 0.45, 1.30, 0.42 | 0.75, 2.68, 0.71 | 8.6, 19, 8.1 | 8.2, 8.4, 8.2 | none | 0, 7, 0 |
| lab, races of 30 s | 400 | 255, 292, 286 | 1.62, 1.53, 1.55 | 3.2, 6.5, 2.4 | 11, 8.9, 4.1 | 39, 26, 18 | 8.1, 8.0, 7.9 | 72, 0, 0 | 95, 13, 37 |

The checker called no promise broken. [C334](bugs/C334-excuses-pass-for-held.md) is its word for one that held only if a process was held up, as that process says. Which promises those were was not kept.
An earlier run of the lab build, at `32441e9c`, gave a p99 of 1.51, 1.09 and 1.17% at 150, 200 and 250.

### What stands in the way

- **CPU.** The limit is the model: 2,000 of them would take 18 of the 32 cores. At 250 races the peers take 28, and at 150 and full pace 26. Peers are woken late from about there on, and each wake-up that is half a frame late is a missed refresh.
  The 1.1% that a peer takes over the model is [cold code](cpu.md#what-a-beat-touches-not-made-smaller), and one more wake-up for its screen.
- **Holding back is too late.** Asked for 400, it lets in up to 292, and the median race stalls 2 to 6%. That is no collapse, but 250 would stall less. A race that is launched can't be taken back, so it would have to stop by the machine's idle time, before anyone is late. That was not tried.
- **The disk may be part of it.** With traces in memory, 150 races met the aim in two runs of three.
