# How many races one machine holds

The aim: a metro peer within 3 times the CPU of a bare UDP peer and within 8 MB, and 400 races at once on 32 cores with a p99 stall
of at most 0.1%. **Today none is met, and the machine holds about 150: see the last section.** Before marks and drops the first two
were met, and it held 200. Unless it says otherwise, figures are from an idle virtual machine with 32 AMD EPYC cores, at `662a19c` built with one code generation unit.

## The floor

`skidline race --floor` runs bare peers beside the real ones: a wake-up, one `recvmmsg` and one `sendmmsg` of seven in each frame.
Here they take 0.45 to 0.52% of a core. A real peer, with its game, network model and trace, takes 2.6 to 2.9 times that.
The margin is thin: races of 12 s on another, busy machine gave 2.5, 3.1 and 3.2.

## Where it breaks

![Stall, scheduling delay and CPU against the number of races](../docs/images/density.svg)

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
