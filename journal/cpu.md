# What a peer costs in CPU

The aim: a `metro` peer at 0.75 of what `75363f0` took, with a display and without, and 0.3 s for a race of `skidline search`, which is 0.7 of what it took
there. **All are missed: 0.96 with no display, 1.01 with one, and 0.88 for the search.** New rules had first taken a peer to 1.2, and a fifth of that is gone again.

Timed alternately on a quiet machine with 32 AMD EPYC cores, in 50 `metro` races of 20 s (`skidline race scenarios/metro.toml --set seconds=20 --races 50 --floor`).
These are all three runs. The host was busy in the third. "Now" is `f66096c` with the two small savings that followed it, and is from before `0f36b28`.

| | % of a core | times the floor | resident MB | with `--set game.display_hz=60` | seconds for a race of the search |
|---|---|---|---|---|---|
| `893797c`, [the baseline](baseline.md) | 3.42, 3.41, 3.94 | | 9.0 | | |
| `503df00` | 1.36, 1.28, 1.55 | 2.80, 2.78, 2.79 | 7.9 | | |
| `75363f0` | 1.68, 1.54, 1.87 | 3.34, 3.37, 3.41 | 9.9 | 1.82, 1.71, 2.07 | 0.70, 0.67, 0.74 |
| `dcb8d2a`, before the savings | 1.98, 1.93, 2.25 | 4.11, 4.10, 4.04 | 9.8 | | 0.76, 0.72, 0.99 |
| **now** | 1.60, 1.52, 1.79 | 3.34, 3.34, 3.38 | 11.6 | 1.83, 1.75, 2.09 | 0.59, 0.64, 0.61 |

The search is `--races 256` on seeds 10 to 12, with all 32 threads busy, and each version draws its own races. The floor moves with the host. By the ratio to
it, "now" is 0.99 of `75363f0` with no display, and 0.98 with one. Resident size is nearly all shared code, of a freshly copied program.

## What was saved

None of these changed the digest of 49 seeded races. They were not timed one by one.

| | |
|---|---|
| The trace of a peer of `race` | Each frame's lines woke a thread and waited for it, at [about a tenth](disks.md) of a peer. Now they are copied to a mapped file, which outlives a kill, and go to the disk once a second. This is the lab's own cost: a game has no trace, and gains nothing. |
| Rules that ask their cheap question first | No sort of reports, no search of votes and no choice of relays while nothing is amiss. |
| Lookups | A roll keeps its three sets of seats, and a stream its last cell and a bitmap of its last changes. |
| Allocation | Short lists are on the stack, and the lists between the two halves come back emptied. Nine calm beats in ten allocate nothing. |
| The simulator | It doesn't check a signature that one of its own peers has just made with its seat's key. Every other it does. |

`crates/bench/tests/cost.rs` keeps this from creeping back. It holds three seeded races to their bytes, public-key operations and allocations, in `cargo test`.

## Why the rest is out of reach

From `perf` on the quiet machine: the kernel 35%, Ed25519 17%, the session 26% with its network and packets, the lab and the game 5%, the loop 4%, and 13% for
hashes, copying and the rest. The first two are half, and are set by how many datagrams and signatures there are.

The wrong guess was that asking every rule in every beat is what costs. All of `policy` is about 2%. A peer sleeps for 16 ms and wakes to cold caches, and its time goes
on the first read of each thing: a function that only returns a constant took 0.3%. So a cheaper rule gains little, and doing the slow policy in one beat of
eight was not built. It would change when peers speak, for about 3%.

| tried or weighed | gain | why not |
|---|---|---|
| The hot functions side by side, by a linker script | 4, 1 and 1% | A list of 280 names to keep true, and no help to a game. |
| Whole-program LTO | 2, 2 and 1% | A longer build. |
| Less inlining and unrolling | 1 to 2% **more** | |
| A heap on huge pages | none | |
| Rolls in a ring, not boxed | not seen | Its spare room broke the limit of `fuzz/tests/memory.rs`. The last boxes are used again instead, and rolls share their budgets. |
| Thirty datagrams a second | perhaps a quarter | [A crash then freezes everyone](upload.md), and stall wins. |
| Checking a signature with half the doublings, which `curve25519-dalek` 5.1 has the parts for | perhaps 5% | `ed25519-zebra` doesn't yet, and we write no verifier of our own. |
| Hash chains that carry a button's changes | up to a sixth | Not built. It is the one large saving left, and no help with a stick. |

Packing the wire in bits cost about 3% of a peer, before it was read a word at a time.

## After holders

The aims: a real `metro` player at 1.5% of a core, against [a floor of 0.9%](ice.md#the-roofline), and a peer no dearer than before it released frames on holders.
**The first is not shown to be met, and in instructions the second is met only on `world`.**

These are millions of instructions, by callgrind, for one simulated race of eight with its checks, in the `release` profile:
`skidline sim scenarios/metro.toml --set seconds=10 --set game.display_hz=60`, and `--set game.stick_bits=16` for a stick. Each change includes those above it.

| | `metro` | `world` | `metro`, a stick | `world`, a stick |
|---|--:|--:|--:|--:|
| `5b4cea25`, before holders | 3,205 | 5,263 | 5,541 | 8,032 |
| `cfe123b7` | 3,908 | 4,834 | 7,383 | 9,474 |
| Lookups of cells, marks and places are inlined across crates | 3,621 | 4,430 | 6,840 | 8,588 |
| Held cells are hashed in batches, with a mark encoded once. No packet is cleared just to ask for room | 3,465 | 4,246 | 6,415 | 7,939 |
| Verdicts and prints walk a stream's changes, with no lookup for each | 3,382 | 4,089 | 5,934 | 7,043 |
| Holders are counted only up to enough, and a sequel is completed span by span | 3,283 | 3,909 | 5,856 | 6,911 |
| **of `cfe123b7`** | **0.84** | **0.81** | **0.79** | **0.73** |
| **of `5b4cea25`** | **1.02** | **0.74** | **1.06** | **0.86** |

The digest of 18 seeded races was the same after each row, and that of 90 more before and after all. About 90 of the fourth row's gain is the cleared packet, for which
callgrind counts each byte. A build with LTO may have had much of the inlining already.

**Real peers hardly gained.** These are all three runs of `skidline race` on `metro`, for 20 s with the display, side by side on a machine with four times more work than cores.
Bare peers took 0.60, 0.62 and 0.66%, against 0.35% where the floor was reasoned. They are the lab's peers, with its trace and network model. A `Player` was not timed.

| % of a core | a button | a stick |
|---|---|---|
| `5b4cea25` | 2.78, 2.85, 3.12 | |
| `33015cfd`, without these changes | 2.79, 2.62, 2.69 | 4.30, 3.81, 4.15 |
| `61355c7d`, with them | 2.61, 2.79, 2.65 | 4.06, 3.90, 3.97 |
| the same, checking each run by itself | | 3.92, 3.89, 4.43 |

Batch checks are lost in that noise too, and the simulator makes none. By `perf`, Ed25519 is 27, 28 and 25% of a peer with a stick, and 33, 30 and 31% without batches.
So they save about a fifth of it, and 6% of a peer.

What stands before the floor, by `perf` with a button: the session's own functions 34%, the kernel 27%, Ed25519 8%, BLAKE3 and ChaCha20 5%, and 26% for the lab, the game,
the loop, the clock and memory. No function of the session took 1%. That fits cold caches, as above, and fewer instructions don't warm them.

| left in `metro`'s instructions | % | what it would take |
|---|--:|---|
| Prints of held cells: about six are made or compared in each beat | 9 | Comparing only those of the nearest holders, or a running hash of each stream. Either changes what peers do or send. |
| Deciding frames, at 1.4 times what it took before holders and outvoted jurors | 7 | Keeping the verdicts of a frame that is still open, which every strike and gap would have to undo. |
| Asking after each part whether a frame is complete | 6 | Asking once for each datagram, which changes what the cushion is told. |
| Receipts: a keyed hash for each word and print, on each link | 4 | One hash for both, which changes the wire. |

## The first attempt

The aim then was 1.8 times the bare UDP peer of `race --floor`, where `503df00` took 2.7. It was missed, at 3.3.

Timed alternately on a quiet machine with 32 Zen 3 cores, with `skidline race scenarios/metro.toml --races 50 --floor`:

| | % of a core | times the floor | resident MB |
|---|---|---|---|
| `503df00` | 1.41, 1.19, 1.18 | 2.66, 2.75, 2.74 | 7.3 |
| `e4871c6` | 1.44, 1.46, 1.46 | 3.33, 3.25, 3.28 | 8.7 |
| the same with a display and two threads (`--set game.display_hz=60`, races of 25 s) | 1.94, 1.85, 1.75 | 3.65, 3.77, 3.73 | 8.7 |

The floor moves with the host, so go by the ratio. Resident size is nearly all shared code, and reached 9.9 MB for a freshly copied program.

### Where it went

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

### Tried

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

## A sleeping node, and a profile

The aim is now twice the *model peer* of `race --floor`, which adds the protocol's cryptography to a bare one. The old 1% of a core is out of reach, since the model takes 0.8 to 0.95%.

Each change alone, in two runs. All builds ran side by side on a quiet machine of 32 EPYC cores, each with ten `metro` races of 15 s. That short, a peer's start and end weigh on its mean.

| | % of a core | saves, of the row above |
|---|---|---|
| `release`, as it was | 3.35, 3.35 | |
| a wake-up for the screen leaves the node asleep | 2.88, 2.94 | 14, 12% |
| `dist` | 2.68, 2.65 | 7, 10% |
| guided by a profile | 2.36, 2.35 | **12, 12%** |
| cold blocks split out of hot functions, and those kept together | 2.34, 2.36 | nothing, so not kept |
| half pace | 1.61, 1.63 | 31, 31% |
| the model | 0.92 to 0.97 | |

Only the lab's real peers sleep so. A game with a display never woke its node for the screen, and the simulator is left as it was, so that every seeded race stays the same.
`Session::tick` still runs both halves: its caller has read the socket by then.

**A profile that doesn't fit is ignored without a word.** Names of functions include a hash of how their crate is to be linked. With whole-program LTO in the second build alone a peer took 2.61 and 2.64%, as with no profile.
It happened again when the first build made only `skidline`, and the second the C library too. So both builds of `tools/pgo` make the same things. [density.md](density.md#the-last-table-at-8675b62a) has what it then gained.

### What a beat touches: not made smaller

By `perf` on the guided build, of a peer's time: Ed25519's arithmetic about 11%, switching tasks 6, the loop with what is inlined into it 4, reading parts 3, copying 3, the clock 3, BLAKE3 2, and then nothing over 2.5.
These were tried at `f667d6cb`, in [one patch](data/cost-trials.patch), four races side by side in three runs. None is in the tree.

| | CPU saved, % | why not |
|---|---|---|
| A calm race asks the slow policy in one beat of eight | 7, 5, 5 | Timers fire up to 133 ms later, and each new rule must be added to a list of twenty things that end the calm. |
| Verdicts and holders as bit sets | 4, 1, 1 | A second copy of the rule that decides whose inputs count. |
| Prints only when the screen needs them | 2, 1, 4 | Frames may settle later. |
| A table of multiples for each Ed25519 key | 3, 0, 2 | Within the noise, for 1.8 MB and a verifier of our own. |
| Prefetching the node's memory | 2, 1, 5 | Within the noise, and unsafe code. |
| SipHash for tags and receipts | 1, 0, 3 | Within the noise. |
| A binary trace | about 1, by `perf` | Not built. |

The first three took a beat from 546,000 instructions to 382,000, and the code that it touches only from 376 to 363 kB. That code, run cold, is what stands between a peer and the model.
