# What a peer costs in CPU

The aim: a `metro` peer within 1.8 times the bare UDP peer of `race --floor`, where `503df00` took 2.7. **It is missed, and the
peer has become dearer: 3.3 times.** That also misses the earlier aims of 3 times and 8 MB.

Timed alternately on a quiet machine with 32 Zen 3 cores, with `skidline race scenarios/metro.toml --races 50 --floor`:

| | % of a core | times the floor | resident MB |
|---|---|---|---|
| `503df00` | 1.41, 1.19, 1.18 | 2.66, 2.75, 2.74 | 7.3 |
| `e4871c6` | 1.44, 1.46, 1.46 | 3.33, 3.25, 3.28 | 8.7 |
| the same with a display and two threads (`--set game.display_hz=60`, races of 25 s) | 1.94, 1.85, 1.75 | 3.65, 3.77, 3.73 | 8.7 |

The floor moves with the host, so go by the ratio. Resident size is nearly all shared code, and reached 9.9 MB for a freshly copied program.

## Where it goes

From `perf` on real peers at `0d7b2e9`, on a busy machine with Zen 4 cores:

| | % |
|---|---|
| the kernel: sending 16, sleeping 6, reading 5, writing the trace 4, and the rest | 37 |
| the session, but for its network: deciding frames, marks, policy | 18 |
| Ed25519's arithmetic, nearly all of it to check runs | 14 |
| the session's network and packets | 8 |
| the game, the bot, the network model and the trace's lines | 6 |
| the loop and the socket's code | 5 |
| allocation | 4 |
| BLAKE3, the clock, copying and the rest | 8 |

A peer wakes once in a frame, and makes one call to read, one to write its trace and seven to send. With a display the second thread
adds one wake-up. So there is no wake-up to save, and one call for all seven datagrams [saves nothing](ports.md). No function of ours
takes much over 2%, and the hottest instructions in them look like first reads after a sleep.

At 1.8 times, all that a bare peer doesn't do would have to fit in 0.36% of a core. It takes 1.0%, and the signatures and the trace alone take 0.3%.
What has grown since `503df00` was not traced commit by commit. Marks, the roll and the measurements of each link are new, and all run in every frame.

## Tried

All but the second row ran side by side with the program that they are compared with.

| | CPU | |
|---|---|---|
| `curve25519-dalek`'s AVX-512 code, chosen at run time | 7 to 9% less on Zen 4. Zen 3 doesn't have it | kept |
| Telling the simulation only once that a frame is complete, and working out no cuts when there are none | 3.34 to 3.45 times against 3.32 to 3.42: within the noise | kept |
| Whole-program LTO | 1 to 4% less, and a build of 172 s for 133 | |
| The same, at a fixed address | 3 to 5% less, and no address randomisation in a program that reads the network | |
| The session, the lab and the command built for size | 17% **more** | |

The last row was the wrong guess: that a program which runs cold is held up by fetching its code.

The AVX-512 code is switched on in `.cargo/config.toml`, for Linux on x86-64, where it was tested. A game that uses the library gets it only by
copying those lines, and a `RUSTFLAGS` in the environment overrides them. The digest of 19 seeded races was the same before and after both changes.

Two large savings are left. Half as many datagrams [makes a crash freeze everyone](upload.md) for 140 ms, and stall wins. Hash chains that
carry changes too would spare most signatures, about a sixth of the CPU. That was not built, and would not reach the aim by itself.

## A rejoin with a state of 1 MiB

The aim is 5 s, on `dropout` with `--set game.state_bytes=1048576`. **The median race just meets it, and about half of real races don't.** Three
runs of 24 races, each on a new seed, in seconds:

| | medians | worst |
|---|---|---|
| `503df00`, processes | 7.12, 7.19, 7.19 | 8.27 |
| `d153ba8`, processes | 5.07, 4.97, 4.95 | 6.10 |
| `d153ba8`, `sim` | 4.89, 4.80, 4.75 | 5.63 |

The gain is [the scheduler's](scheduler.md). It takes 0.15 s to learn of the snapshot, 3.95 s to fetch it and 0.7 s to be readmitted. For three
seconds of the fetch, six honest peers send all that their lines have to spare. The last half second goes on a few lost pieces.

So we tried [an endgame](data/snapshot-endgame.patch), in which every server is asked for the last 8 pieces. In 24 simulated races the snapshot came
0.25 s sooner but the seat only 0.09 s, and the median stall rose from 1.14 to 1.22%. With 16 or 32 pieces it was no better. It was not kept.

## Processes against the simulator

Thirty races of each scenario at `d153ba8`, in three runs with the same seeds on both sides. Each figure is the middle one of the three medians, and
the worst race. Every promise held in all.

| | | stall % | freeze ms | upload kbit/s | rejoin ms |
|---|---|---|---|---|---|
| `metro` | `race` | 0 / 0 | 18 / 21 | 365 / 385 | |
| | `sim` | 0 / 0 | 17 / 17 | 365 / 369 | |
| `world` | `race` | 0.36 / 0.64 | 107 / 142 | 517 / 528 | |
| | `sim` | 0.36 / 0.61 | 103 / 141 | 512 / 525 | |
| `wifi` | `race` | 0.50 / 1.45 | 309 / 726 | 379 / 399 | |
| | `sim` | 0.50 / 1.51 | 308 / 725 | 378 / 398 | |
| `crash` | `race` | 0 / 0.06 | 23 / 50 | 375 / 379 | 605 / 767 |
| | `sim` | 0 / 0.08 | 23 / 57 | 375 / 378 | 588 / 720 |
| `dropout` | `race` | 1.13 / 1.60 | 208 / 423 | 525 / 558 | 1,002 / 1,323 |
| | `sim` | 1.09 / 1.64 | 208 / 458 | 530 / 553 | 950 / 1,320 |
