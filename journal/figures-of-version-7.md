# The figures of version 7

All ran on otherwise idle virtual machines with 32 AMD EPYC cores, a fresh one for each group. Nothing was tuned to seeds 8206801 to 8206803. A simulation ran once, on 8206801, since it is deterministic.
Real processes ran three times, on one of those seeds each, and a cell has the runs in order. No checker called a promise broken.

The tables of [figures.md](../docs/figures.md) and [versus.md](../docs/versus.md) are of `b0de102f`. The last core is `851fa712`, which has three more mends. It gave the same figures in every digit for the population and
for the eleven rows of `smooth` that ran on both: `crash`, both `two-crashes`, `dropout`, `home`, `hitch`, and by `sim` `metro`, `world`, `jitter`, `edge` and `wifi`. Version 6 is `054b4d11`, and the first version `893797c`.

**Most goals are missed.** Beside version 6, the population stalls a quarter less, a far race has less lag and upload, and 150 races don't collapse. Some scenarios stall more.

**Not measured:** on version 6, a chosen delay and the five rows of `smooth` that it lacks; the transports on earlier versions, which lack the benchmark; the league on PostgreSQL, which [full-size.md](full-size.md) has; Godot; a party's upload; and the cliffs that have no file in `scenarios/more`.

## The population

| 800 races of 60 s | goal, on seed 1 | seed 1 | | seed 8206801 | version 6 on that seed |
|---|--:|--:|---|--:|--:|
| everyone's stall at p99, % | 2.8 | 2.93 | missed | 2.73 | 4.86 |
| everyone's mean lag | 7.65 | 7.65 | met | 7.65 | 7.87 |
| inputs lost by each | 8.55 | 8.12 | met | 7.63 | 7.58 |
| wired players' stall: mean; p99 | 0.08; 0.5 | 0.16; 0.98 | missed | 0.16; 1.00 | 0.23; 1.23 |
| wired players frozen for over 250 ms, % | 0.3 | 1.13 | missed | 0.47 | 3.07 |
| wired players' lag | 6.9 | 6.92 | missed, barely | 6.88 | 6.99 |
| the same at a chosen delay, and its stall | 5.2, at 0.18 | 5.90, at 0.25 | missed | 5.80, at 0.26 | |
| a server at our lag: everyone's p99; wired players' mean | | 2.48; 0.004 | | 2.23; 0.004 | |
| races with no result | | 4 | | 3 | 3 |

The third seed that figures.md speaks of is 9300611, in [frontier.md](frontier.md#after-the-cliffs). On seed 8206801 players on thin lines have a p99 of 12%, against 2.6% on seed 1. That is the third worst of 261, and was not traced.

## Scenarios, beside version 6

100 races each, on 60 Hz displays. Each cell is version 6, and then 7. The goals for lag are 10.5 on `world` and `jitter`, both missed, and 16 on `edge`, which has 16.03. All three keep a p99 stall of 0.15%.

| | stall, median / p99, % | mean lag | most upload, kbit/s | rejoin, median / p99, ms |
|---|---|---|---|---|
| `metro` | 0.03 / 0.06, 0.03 / 0.06 | 6.08, 6.06 | 311, 292 | |
| `world` | 0.06 / 0.11, 0.08 / 0.11 | 12.16, 11.22 | 477, 401 | |
| `jitter` | 0.08 / 0.19, 0.08 / 0.11 | 14.05, 11.75 | 586, 563 | |
| `edge` | 0.03 / 0.08, 0.06 / 0.14 | 15.98, 16.03 | 475, 386 | |
| `wifi` | 0.80 / 1.97, 0.75 / 1.72 | 7.49, 6.99 | 330, 318 | |
| `home` | 0.52 / 1.56, 0.42 / 1.15 | 7.03, 6.89 | 349, 348 | 120 / 980, 917 / 2,166 |
| `crash` | 0.14 / 0.17, 0.14 / 0.17 | 6.71, 6.20 | 326, 315 | 763 / 815, 773 / 833 |
| `dropout` | 0.57 / 0.71, 0.67 / 0.84 | 12.67, 11.81 | 503, 439 | 954 / 1,334, 1,028 / 1,329 |
| `hitch` | 0.28 / 0.36, 0.24 / 0.32 | 6.83, 6.36 | 337, 331 | 339 / 374, 367 / 405 |
| `metro`, one thread | 0.03 / 0.08, 0.03 / 0.08 | 6.98, 6.99 | 310, 299 | |
| `jitter`, one thread | 0.33 / 0.60, 0.08 / 0.25 | 13.40, 10.97 | 626, 565 | |
| `world`, one thread | 0.11 / 0.20, 0.11 / 0.22 | 11.71, 10.65 | 492, 418 | |
| `edge`, one thread | 0.17 / 0.58, 0.34 / 0.72 | 15.51, 15.61 | 473, 367 | |
| drawn | 0.04 / 0.17, 0.08 / 0.29 | 7.72, 6.88 | 480, 487 | |
| drawn, wireless | 0.46 / 3.61, 0.46 / 3.35 | 8.45, 7.61 | 557, 507 | |
| `beyond` | 0.11 / 0.24, 0.11 / 0.20 | 18.68, 18.58 | 478, 363 | |
| `poor-wifi` | 1.75 / 3.49, 1.37 / 2.51 | 8.04, 7.44 | 389, 356 | |
| `poor-wifi-world` | 1.82 / 3.65, 1.65 / 3.04 | 14.11, 13.36 | 510, 398 | |
| `blips-world` | 0.90 / 1.18, 1.12 / 1.33 | 12.73, 11.85 | 512, 417 | |
| `loner` | 0.06 / 0.08, 0.11 / 0.36 | 9.28, 8.27 | 409, 376 | |
| `lag-switch` | 1.04 / 1.18, 0.51 / 0.74 | 7.44, 6.65 | 341, 362 | |
| `thin-uplink` | 0.06 / 0.14, 0.08 / 0.17 | 12.33, 11.37 | 482, 408 | |
| twelve on `metro`, 30 races | 0.03 / 0.06, 0.03 / 0.08 | 6.37, 6.06 | 510, 491 | |
| twelve on `world`, 30 races | 0.06 / 0.14, 0.08 / 0.17 | 12.08, 11.13 | 708, 640 | |

**Version 7 has about a frame less lag on most far networks, and on several it pays with stall.** That is worse than version 6 on `edge`, `dropout`, drawn networks, `blips-world` and `loner`, whose freeze at p99 went from 50 ms to 233.
So is the bystanders' median stall on `poor-wifi`, from 0.14 to 0.21%, and on `poor-wifi-world`, from 0.45 to 0.63%. So is the time that a rejoin takes on `home`. How many rejoins each needed there was not kept, so the two may not be of the same events.
On this seed `smooth` misses one limit, which is set for seed 1: the lag of `two-crashes-world` is 14.11, over 14.1.

## The cliffs

30 races of each file in `scenarios/more`, on 60 Hz displays. Nobody was put out.

| | stall, median / worst, % | freeze, median, ms | mean lag | goal | |
|---|---|--:|--:|---|---|
| `all-on-256` | 0.76 / 2.37 | 67 | 11.3 | 0.5% | missed |
| `four-share-1000` | 0.73 / 3.80 | 117 | 9.1 | 0.5% | missed |
| `nine-share-3000` | 0.76 / 2.18 | 67 | 8.1 | 0.5% | missed |
| `one-on-192` | 0.65 / 1.19 | 67 | 7.1 | never out, at a lag of 8 | never out. That seat's own lag was not kept |
| `slow-laptops` | 0.06 / 0.11 | 33 | 11.2 | 1% | met, for this file's physics |
| `satellite` | 0.08 / 0.25 | 33 | 37.0 | 0.5% | met |
| `download` | 0.00 / 0.09, and 1.10 on that line | 17 | 6.1 | one stall | not counted |
| `household-upload` | 0.17 / 0.25, and 1.34 on that line | 50 | 6.1 | none | |

Two crashes across the world still freeze the race for 550 ms, against a goal of 300.

## GGRS

`versus` ran twice. With its default of 3 trials it chose GGRS worse set-ups on two networks: `advice` on `wifi` (0.91 / 6.31%, where `late` has 0.55 / 1.91%), and `late` on `home` (3.17 / 3.79%, where `hasty` has 1.88 / 17.85%).
On `edge` it chose `late` for `twice`, with the same stall. So the page has 12 trials. They go by the median, which is why `metro` has `advice` and a worst race of 5.97%. On seed 7100001 that was 0.08%.

It ran three scenarios at a time, and the page and the plot were put together from its rounded figures. The page has one sentence that `versus` does not write, on where GGRS wins, and lacks one that it does, whose link is dead.

## Beside the first version

`skidline sim scenarios/NAME.toml --races 30`, with no display, since the first has none. Each cell is `893797c`, and then `851fa712`.

| | stall, median / worst, % | median freeze, ms | the worst seat's median lag | median upload, kbit/s |
|---|---|---|---|---|
| `metro` | 0 / 0, 0 / 0 | 17, 17 | 6.0, 6.4 | 512, 287 |
| `world` | 3.07 / 3.74, 0.11 / 0.17 | 148, 50 | 6.0, 12.0 | 516, 380 |
| `jitter` | 0.42 / 0.59, 0.14 / 0.27 | 51, 48 | 6.0, 10.7 | 535, 519 |
| `edge` | 7.89 / 8.28, 0.16 / 0.25 | 66, 36 | 6.3, 15.2 | 517, 357 |
| `wifi` | 0.84 / 2.60, 0.59 / 1.79 | 257, 275 | 6.0, 9.4 | 514, 297 |
| `dropout` | 4.04 / 4.66, 1.09 / 1.43 | 554, 222 | 6.0, 12.4 | 533, 429 |
| `beyond` | 15.26 / 16.19, 0.39 / 0.53 | 83, 52 | 8.4, 17.5 | 520, 335 |

The first version still has less lag everywhere.

## Races at once

`metro` races of 25 s, in the `dist` profile, or the first version's `release`. Each pair of versions ran alternately on one machine. All races ran at once. [C334](bugs/C334-excuses-pass-for-held.md) counts those that held only if a process was held up.

| races | version | % of a core | stall %, median | p99 | lag | suspensions | C334 |
|--:|---|---|---|---|---|---|---|
| 12 | first | 3.37, 3.40, 3.29 | 0, 0, 0 | 0, 0, 0 | | none | |
| | 7 | 2.22, 2.42, 2.04 | 0, 0, 0 | 0, 0, 0 | 6.4 | none | none |
| 150 | first | 2.69, 2.70, 2.70 | 36, 38, 36 | 41, 45, 45 | | 1, 67, 19 | |
| | 7 | 2.03, 1.94, 1.98 | 0.40, 0.27, 0.26 | 0.81, 0.54, 0.67 | 7.8, 7.9, 7.7 | none | none |
| 12 | 6 | 2.62, 2.83, 2.52 | 0, 0, 0 | 0, 0, 0 | 6.4 | none | none |
| | 7 | 2.44, 2.64, 2.05 | 0, 0, 0 | 0, 0, 0 | 6.4 | none | none |
| 100 | 6 | 2.78, 2.93, 2.89 | 0.07, 0.27, 0 | 0.14, 0.47, 0.13 | 6.4 | none | none |
| | 7 | 2.60, 2.72, 2.44 | 0.14, 0, 0 | 0.41, 0.14, 0.07 | 7.0, 6.4, 6.4 | none | none |
| 150 | 6 | 2.69, 2.68, 2.70 | 14, 37, 26 | 22, 47, 36 | 7.0, 11.4, 10.3 | 43, 66, 69 | 125, 136, 130 |
| | 7 | 1.92, 2.05, 1.74 | 0.61, 0.34, 0.41 | 1.07, 0.81, 0.81 | 8.4, 7.8, 8.0 | none | none |
| 100 | `b0de102f` | 2.45, 2.49, 2.43 | 0, 0, 0 | 0.20, 0.07, 0.07 | 6.8, 6.4, 6.4 | none | none |
| | 7 | 2.60, 2.48, 2.62 | 0.07, 0, 0 | 0.14, 0.07, 0.25 | 6.4 | none | none |
| 150 | `b0de102f` | 2.00, 1.92, 1.70 | 0.27, 0.34, 0.34 | 0.81, 0.68, 0.88 | 7.9, 7.6, 7.9 | none | none |
| | 7 | 2.02, 1.93, 2.00 | 0.47, 0.34, 0.34 | 1.21, 0.81, 0.68 | 7.7, 7.6, 7.5 | none | none |

Version 7 is `851fa712` here. Its median CPU is about 4 to 6% over that of `b0de102f`, which is less than it differs from itself between the pairs above.
At 12 races the worst seat uploads 538 kbit/s in the first version, 324 in version 6 and 307 in 7. The cores waited for their host for 48, 99 and 35 s in version 6's runs, and 265, 26 and 2 s in those of 7 beside it.
`893797c` itself does not hold the 200 races that [density.md](density.md) gives for later builds of the first protocol.

These are `b0de102f` by `tools/pgo --lab`, in races of 40 s with `--floor`. The cores waited 12, 48 and 72 s.

| races | % of a core | times the model | stall %, median | p99 | lag | C334 | goal | |
|--:|---|---|---|---|---|---|---|---|
| 12 | 1.73, 1.69, 1.94 | 2.19, 2.26, 2.32 | 0, 0, 0 | 0, 0, 0 | 6.4 | none | 2.0 times | missed |
| 12, at half pace | 1.31, 1.27, 1.31 | 1.51, 1.53, 1.56 | 0, 0, 0 | 0.08, 0.13, 0.04 | 8.2, 8.1, 8.1 | none | | |
| 150 | 1.48, 1.57, 1.67 | 1.67, 1.73, 1.85 | 0.29, 0.21, 0.33 | 0.63, 0.50, 0.84 | 7.9, 7.9, 7.8 | 0, 0, 4 | 0.25%, at no added lag | missed |
| 200 | 1.55, 1.52, 1.56 | 1.72, 1.64, 1.65 | 0.34, 0.42, 0.25 | 0.75, 0.79, 0.67 | 8.0, 8.2, 8.2 | 1, 0, 0 | 0.5% | missed |
| 250 | 1.43, 1.41, 1.40 | 1.60, 1.61, 1.58 | 1.52, 2.01, 1.26 | 2.47, 4.19, 1.93 | 8.4 | 1, 58, 0 | 1.5% | missed |

**That is worse than at `8675b62a`,** where 150 kept full pace in two runs of three, and 250 met its goal in two. Those ran on another machine, so it may be the machine. The pace is read from the lag. The second run of 250 had two suspensions.
A stick's upload at half pace is 264 kbit/s, simulated, which meets its goal of 280.

## The transports

`transports ROW --seconds 25` of `b0de102f`, in `dist`, with two to five rows at once. Each cell is the CPU in per cent of a core, and then the upload in kbit/s. Every race that was read ended with one result.

| | plain UDP | ICE | iroh |
|---|---|---|---|
| `metro` | 2.27, 2.05, 2.10; 269, 271, 270 | 2.58, 2.32, 2.39; 277, 277, 280 | 8.73, 7.79, 8.04; 505, 505, 505 |
| `world` | 2.36, 2.18, 2.23; 337, 342, 333 | 2.74, 2.46, 2.49; 340, 351, 340 | 9.14, 8.17, 8.38; 583, 583, 591 |
| `jitter` | 2.62, 2.39, 2.44; 479, 476, 478 | 2.94, 2.63, 2.74; 490, 492, 499 | 10.51, 9.52, 9.70; 804, 821, 794 |
| `metro+stick` | 3.81, 3.66, 3.98; 442, 443, 442 | 3.98, 3.90, 4.20; 449, 449, 449 | 9.65, 9.28, 10.27; 679, 679, 678 |
| `world+stick` | 3.92, 3.80, 4.05; 526, 527, 522 | 4.17, 3.96, 4.32; 538, 528, 524 | 10.03, 9.64, 10.60; 776, 776, 764 |
| `jitter+stick` | 3.41, 3.30, 3.58; 687, 687, 698 | 3.68, 3.57, 3.86; 712, 701, 694 | 10.63, 10.20, 11.40; 1,017, 1,031, 1,028 |
| `metro+routers` | | 2.71, 2.61, 2.89; 277, 277, 280 | 8.80, 8.47, 9.42; 517, 519, 516 |
| `metro+relayed` | | 2.70, 2.80, 2.79; 289, 290, 291 | 10.69, 11.16, 10.99; 999, 999, 993 |
| `world+thin` | 2.11, 2.25, 2.21; 336, 337, 332 | 2.40, 2.54, 2.53; 339, 343, 344 | 7.96, 8.59, 8.24; 661, 668, 647 |

No seat stalled over 0.13%, but on `world+thin` over iroh: 0.47, 0.80 and 0.27%. The rows with no stick and no routers ran twice, since most of their first output was lost. What is left of it has 0.53, 0.93 and 0.13% there.
A player over ICE takes about 2.9 times the model peer of the table above, against a goal of 2.

- **Iroh uploads 55 to 190 kbit/s more than at [`0b0f2b37`](transports.md#on-an-idle-machine),** and its relay sends 2.81 Mbit/s for each relayed player, for 2.2. The changelog gives 60 to 120 for the mend of QUIC's panic. The rest was not traced.
- On `jitter`, seats over ICE warned that there was no path to a rival in three of the six races in the table. Those had no TURN server, and no seat of them stalled. One race of `world+thin` had such warnings too. When in the race they warned was not kept.

## A league on one machine

One copy on SQLite, under its own version's `league load --rate 200 --race 5 --seconds 15 --busy 0`, alternately. Nothing was lost, counted twice or refused.

| | results a second | p99 to a roster, ms | to a receipt | the copy's CPU for each race, ms |
|---|---|---|---|---|
| version 6 | 178, 180, 187 | 1,593, 1,638, 1,299 | 858, 869, 584 | 14.5, 14.5, 13.8 |
| `851fa712` | 201, 201, 200 | 242, 237, 229 | 95, 81, 70 | 14.0, 12.9, 11.8 |

## Each interface

These are release builds. The programs and the columns are those of [interfaces.md](interfaces.md). Each cell is in microseconds of CPU, on `851fa712`.

| seats, bytes | | Rust | Bevy, one resource | Bevy, entities | C | C# |
|---|---|---|---|---|---|---|
| 2, 256 | game's thread, a frame | 36, 34, 36 | 101, 126, 89 | 115, 153, 97 | 40, 55, 40 | 86, 98, 74 |
| 12, 256 | | 14, 18, 14 | 69, 82, 52 | 71, 89, 66 | 19, 19, 16 | 32, 37, 30 |
| 2, 1 MiB | | 266, 252, 224 | 823, 872, 713 | **7,281, 7,276, 6,667** | 499, 545, 479 | 617, 664, 579 |
| 12, 1 MiB | | 154, 149, 141 | 324, 362, 294 | 1,865, 1,807, 1,902 | 315, 339, 307 | 476, 451, 466 |
| 2, 256 | determinism check, a frame | 1, 1, 0 | 21, 36, 22 | 48, 47, 27 | 1, 1, 1 | 87, 83, 84 |
| 2, 1 MiB | | 759, 732, 737 | 8,775, 8,920, 8,641 | 28,664, 29,681, 28,225 | 755, 823, 725 | 860, 981, 983 |
| 12, 256 | join | 2,893, 3,292, 2,917 | 3,139, 3,600, 2,872 | 3,154, 4,267, 3,654 | 3,580, 2,859, 3,185 | 2,964, 4,369, 3,103 |
| 12, 256 | verify | 1,300, 1,910, 1,044 | 1,831, 1,655, 1,679 | 1,233, 1,678, 1,520 | 1,950, 2,071, 1,621 | 1,889, 2,833, 2,691 |

**The worst gap is still Bevy with many entities, and it is not mended:** 7 ms a frame for 16,384, which is 29 times Rust's flat megabyte. Twelve such seats on one thread fell behind, and took 9.3 to 9.7 s for 7.7, so their row is too low.
Three earlier runs on `b0de102f` gave 7,830, 7,130 and 7,527. They lost most rows of C and C#, whose programs ran side by side on the same fixed ports.

[`data/grid/time.sh`](data/grid/time.sh), on `b0de102f`, as the median of three runs. The small game has 64 bytes and 7 bots, and the large one 1 MiB and 47.

| | Rust | Bevy | C | C# |
|---|--:|--:|--:|--:|
| a party's race of 60 frames: small; large | 4,457; 37,644 | 7,539; 73,961 | 5,988; 53,380 | 9,713; 88,593 |
| reading its result | 226; 250 | 222; 200 | 221; 225 | 692; 671 |
| scoring it | 294; 292 | 283; 287 | 228; 229 | 436; 406 |
| the cup's table | 5; 17 | 4; 17 | 10; 21 | 635; 638 |
| queueing in a league of twelve, with a choice | 9 | | 21 | 556 |
| reading its call | 31 | | 50 | 2,005 |

A run's race differs from the median by up to 30%. C#'s single calls include Mono's compiling.

The commands, on `b0de102f`, in milliseconds of CPU:

| seats, bytes, seconds | `verify` | `replay` of one file | of all | `desync` | `check` | `report` |
|---|---|---|---|---|---|---|
| 2, 0, 10 | 5 5 5 | 9 10 10 | 11 11 11 | 9 8 7 | 47 68 51 | 61 57 67 |
| 12, 0, 10 | 5 5 5 | 28 31 27 | 51 61 60 | 67 65 60 | 143 119 130 | 228 198 211 |
| 2, 0, 300 | 4 4 4 | 97 98 84 | 121 112 115 | 97 117 106 | 293 251 332 | 517 473 524 |
| 12, 0, 300 | 5 5 5 | 473 493 479 | 834 872 868 | 846 900 855 | 1629 1650 1628 | 3387 3328 3559 |
| 2, 1 MiB, 10 | 5 4 4 | 16 16 16 | 18 17 18 | 16 16 16 | 60 72 56 | 80 83 86 |
| 12, 1 MiB, 60 | 4 3 3 | 101 108 108 | 185 182 211 | 194 202 189 | 308 332 313 | 614 627 618 |

The page, on `b0de102f`, by `.ci/browsers run figures figures_of_a_tab`, with no GPU. It is 3,266 kB, and 1,270 as it is sent. So the sizes, upload and CPU that [browser.md](../docs/browser.md#what-it-costs) gives for an earlier version still hold.

| | % of a core | upload, kbit/s | stall, % |
|---|---|---|---|
| the worse Chromium, in a race with four tabs | 100, 101, 104 | 642, 642, 653 | 0.14, 0.17, 0.03 |
| Firefox, in that race | 109, 112, 116 | 660, 660, 671 | 0.03, 0.56, 0.11 |
| Chromium that paints nothing, among native seats | 55, 55, 62 | 580, 574, 582 | 0, 0.08, 0.06 |
| the worst of the native seats that joined it by the link | 5.5, 5.8, 6.7 | 324, 323, 321 | 0.08, 0.08, 0.25 |
