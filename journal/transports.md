# ICE in the commands, and what each transport costs

[The transport](ice.md) needs an introducer and relays. This is how a league's races get them, what the tests behind routers found, and what `tools/transports/run` measured.

## How a league's seats meet

| option | |
|---|---|
| ICE in every league | With no STUN or TURN server it passes no router, where iroh's public relays do. So a league that lists no relays stays on iroh. |
| Letters over iroh | It needs no introducer, but each race would again depend on a relay that the studio does not run. Not built. |
| Letters through the database | Any copy could serve any seat, but each letter would be a write. Not built. |
| **The league is the introducer, or names one** | Chosen. On SQLite nothing else is started. Rooms are in one process's memory, so several copies need `--introducer`. |

Over iroh a seat can restart while the league is down, and an introducer would have cost that. So seats save one another's relayed addresses, and leave their signed letters there while they have no introducer. A relay already lets in
its own address, so that needs no new permission. A letter holds three candidates, to fit in a datagram. `league_down` in `.ci/nat` restarts two seats in turn that way. Two that restart at once know only each other's old addresses.

Between two who hold a ticket the race stays on iroh, even if the host gave out a link. A seat with both transports would pay for both, and its bots are given only the ticket.
So D54 and D58, which are faults of iroh's way to its relay, can still be met, and so can D83.

## What the tests behind routers found

- A league's seats make their offers before their relays have answered. Some relayed links then took longer than the lobby's 4 s, and a seat began the race dropped. [The transport](ice.md) was mended.
- A player with only IPv6 was never matched, since it times only a relay's first address, and that was one of IPv4. A relay needs a name with both.
- A wrong alarm: a hidden player's address was in three packets at a rival's router. They were ARP broadcasts on the test's one bridge, so the capture now takes only IP.
- A wrong test: of five seats it took two away, which leaves no quorum. It has six now.

## The benchmark

Eight processes race in namespaces, through the lab's network. Bytes are whole IP packets, of the mean seat. All ways of a row ran at once on three cores of a virtual Xeon. **The machine was busy**, with a load of 80 to 320
on 32 cores, and this is the `dev` profile, with assertions in our crates and not in iroh. So CPU is too high, and more so for ICE than for iroh. Each row is one run of 15 s. The bare peers send 80 bytes to each rival in each frame.
The last two columns include the introducer. The iroh here already has fewer acknowledgements, and the core's fewer wake-ups.

| row | way | upload, kbit/s | CPU, % of a core | of iroh's | stall, % (worst seat) | out of the relays, Mbit/s | their CPU, % |
|---|---|--:|--:|--:|--:|--:|--:|
| metro | Bare | 363 | 0.51 | 6% |  |  |  |
| metro | Udp | 262 | 2.47 | 31% | 0.00 (0.00) |  |  |
| metro | Iroh | 442 | 7.92 | 100% | 0.01 (0.11) |  |  |
| metro | Ice | 269 | 2.80 | 35% | 0.00 (0.00) |  |  |
| metro+relayed | Iroh | 788 | 8.88 | 100% | 2.36 (2.56) | 2.09 each | 8.9 |
| metro+relayed | Ice | 291 | 3.26 | 37% | 0.25 (0.56) | 0.58 each | 4.2 |
| world | Bare | 363 | 0.41 | 6% |  |  |  |
| world | Udp | 336 | 2.16 | 34% | 0.03 (0.11) |  |  |
| world | Iroh | 512 | 6.34 | 100% | 0.01 (0.11) |  |  |
| world | Ice | 348 | 2.51 | 40% | 0.01 (0.11) |  |  |
| jitter | Bare | 363 | 0.46 | 6% |  |  |  |
| jitter | Udp | 486 | 2.61 | 35% | 0.00 (0.00) |  |  |
| jitter | Iroh | 657 | 7.44 | 100% | 0.00 (0.00) |  |  |
| jitter | Ice | 489 | 2.97 | 40% | 0.00 (0.00) |  |  |
| metro+stick | Bare | 363 | 0.43 | 6% |  |  |  |
| metro+stick | Udp | 431 | 3.30 | 44% | 0.04 (0.11) |  |  |
| metro+stick | Iroh | 619 | 7.45 | 100% | 0.11 (0.22) |  |  |
| metro+stick | Ice | 436 | 3.66 | 49% | 0.08 (0.33) |  |  |
| world+thin | Bare | 363 | 0.44 | 6% |  |  |  |
| world+thin | Udp | 332 | 2.30 | 32% | 0.01 (0.11) |  |  |
| world+thin | Iroh | 597 | 7.20 | 100% | 2.67 (4.56) |  |  |
| world+thin | Ice | 347 | 2.69 | 37% | 0.04 (0.22) |  |  |
| metro+routers | Iroh | 457 | 7.05 | 100% | 0.00 (0.00) | 0.286 | 1.9 |
| metro+routers | Ice | 271 | 2.94 | 42% | 0.00 (0.00) | 0.002 | 0.1 |
| world+stick | Bare | 363 | 0.47 | 5% |  |  |  |
| world+stick | Udp | 511 | 3.63 | 42% | 0.04 (0.11) |  |  |
| world+stick | Iroh | 704 | 8.63 | 100% | 0.10 (0.22) |  |  |
| world+stick | Ice | 520 | 4.19 | 49% | 0.03 (0.11) |  |  |
| jitter+stick | Bare | 363 | 0.50 | 6% |  |  |  |
| jitter+stick | Udp | 693 | 3.67 | 40% | 0.03 (0.11) |  |  |
| jitter+stick | Iroh | 845 | 9.07 | 100% | 0.00 (0.00) |  |  |
| jitter+stick | Ice | 706 | 4.11 | 45% | 0.01 (0.11) |  |  |

The goals for upload are met, but for `world` with a button (348 against 330) and `jitter` with a stick (706 against 650). Plain UDP misses those two as well. The relays' goals and the thin line's are met.
CPU is 35 to 40% of iroh's with a button, against a third, and 45 to 49% with a stick, against 45%. It is nowhere near 1.5% of a core. [An idle machine's figures](#on-an-idle-machine) are below.

Earlier runs, of 6 to 12 s, had a fault: the servers too had a scenario's usual uplink of 1 Mbit/s. The first wrong guess was the machine's load, and the second that iroh's seats lacked one another's addresses.

| row | upload and CPU: UDP | iroh | ICE |
|---|---|---|---|
| `metro`, before the shorter report | 292, 2.54 | failed | 298, 3.11 |
| `metro+relayed`, the same | | did not end | 659, 8.98, with 2.0% of stall and 1.41 Mbit/s for each relayed seat |
| `metro+routers`, the same | | two seats removed | 299, 3.27 |
| `metro` | | 769, 7.97, with 62% of stall | |
| `metro` | 265, 2.32 | 724, 7.89 | 276, 2.77 |
| `metro+relayed` | | did not end | 324, 3.21, and 0.63 Mbit/s |

This replaces `.ci/nat cost`, which measured only iroh.

## On an idle machine

Old is `b1fb6974` and new is `0b0f2b37`. They ran alternately, three times each, in the `dist` profile, on an otherwise idle virtual machine with 32 AMD EPYC cores. Each run measures 25 s of seed 1, with four or five rows at once.
Each cell has the three runs in order. The cores waited for their host for 81, 3 and 20 s in the old runs, and 54, 5 and 7 s in the new. Those times include [100 races at once](density.md) and [a league's load](lean-tables.md), which followed each run.
A bare peer took 0.43 to 0.49% of a core. Every race ended with one verified result at all its seats, and nobody removed.

| row | way | upload, kbit/s: old | new | CPU, % of a core: old | new | worst seat's stall, %: old | new |
|---|---|---|---|---|---|---|---|
| metro | UDP | 271, 270, 271 | 269, 271, 270 | 1.91, 2.07, 1.99 | 2.12, 2.09, 2.09 | 0, 0, 0 | 0, 0, 0 |
| | iroh | 448, 447, 449 | 452, 450, 446 | 6.94, 7.68, 7.47 | 7.81, 7.67, 7.69 | 0.07, 0, 0.07 | 0, 0, 0 |
| | ICE | 278, 278, 278 | 278, 277, 276 | 2.20, 2.39, 2.31 | 2.38, 2.34, 2.35 | 0, 0, 0.07 | 0, 0, 0 |
| world | UDP | 345, 348, 350 | 345, 342, 336 | 2.01, 2.17, 2.12 | 2.25, 2.24, 2.24 | 0.07, 0.07, 0.07 | 0.13, 0.07, 0.07 |
| | iroh | 527, 521, 521 | 507, 512, 512 | 6.91, 7.64, 7.38 | 7.71, 7.62, 7.72 | 0.07, 0.07, 0.07 | 0.07, 0.07, 0.07 |
| | ICE | 347, 351, 355 | 338, 340, 341 | 2.30, 2.50, 2.43 | 2.54, 2.47, 2.49 | 0.07, 0, 0 | 0.07, 0.07, 0 |
| jitter | UDP | 467, 475, 479 | 470, 472, 466 | 2.20, 2.40, 2.33 | 2.45, 2.40, 2.42 | 0.07, 0.07, 0 | 0, 0, 0 |
| | iroh | 623, 630, 630 | 630, 636, 627 | 7.01, 7.82, 7.58 | 7.94, 7.82, 7.85 | 0.07, 0.07, 0.07 | 0.13, 0.07, 0.07 |
| | ICE | 479, 487, 477 | 485, 479, 498 | 2.54, 2.76, 2.67 | 2.81, 2.71, 2.77 | 0, 0, 0 | 0, 0, 0.07 |
| metro+stick | UDP | 438, 439, 438 | 441, 440, 441 | 3.85, 3.86, 3.80 | 3.88, 3.81, 3.66 | 0, 0, 0 | 0, 0, 0 |
| | iroh | 617, 617, 618 | 621, 621, 622 | 9.37, 9.40, 9.31 | 9.49, 9.35, 8.78 | 0, 0, 0 | 0, 0.07, 0 |
| | ICE | 445, 446, 445 | 450, 450, 450 | 4.08, 4.07, 3.96 | 4.20, 4.11, 3.94 | 0.07, 0, 0 | 0, 0, 0 |
| world+stick | UDP | 514, 518, 521 | 518, 521, 527 | 3.96, 3.98, 3.90 | 4.01, 3.92, 3.79 | 0.07, 0.13, 0.07 | 0.07, 0.07, 0.07 |
| | iroh | 688, 715, 691 | 689, 690, 688 | 9.28, 9.38, 9.25 | 9.46, 9.23, 8.71 | 0, 0, 0.07 | 0.07, 0.07, 0.07 |
| | ICE | 535, 534, 526 | 532, 535, 526 | 4.17, 4.13, 4.09 | 4.27, 4.20, 4.04 | 0, 0, 0 | 0.07, 0.13, 0.07 |
| jitter+stick | UDP | 685, 684, 692 | 688, 697, 674 | 3.43, 3.42, 3.38 | 3.48, 3.41, 3.26 | 0.07, 0, 0 | 0, 0, 0 |
| | iroh | 834, 824, 836 | 824, 857, 835 | 8.86, 8.82, 8.80 | 8.84, 8.78, 8.17 | 0, 0, 0 | 0, 0, 0 |
| | ICE | 703, 699, 703 | 706, 695, 702 | 3.71, 3.66, 3.61 | 3.78, 3.67, 3.53 | 0.07, 0, 0 | 0, 0, 0 |
| world+thin | UDP | 357, 359, 353 | 328, 330, 333 | 2.01, 2.23, 2.13 | 2.26, 2.22, 2.21 | 0.07, 0.20, 0 | 0.07, 0.13, 0 |
| | iroh | 598, 559, 607 | 514, 592, 531 | 7.26, 7.68, 7.57 | 7.77, 8.36, 7.73 | 0.67, 0.60, 1.47 | 0.20, 1.07, 0.13 |
| | ICE | 348, 361, 359 | 339, 339, 334 | 2.28, 2.53, 2.44 | 2.53, 2.47, 2.50 | 0, 0, 0 | 0.07, 0, 0 |
| metro+routers | iroh | 482, 461, 458 | 457, 461, 459 | 7.65, 8.38, 8.16 | 8.44, 8.36, 8.44 | 0, 0, 0 | 0, 0, 0 |
| | ICE | 277, 276, 277 | 278, 277, 277 | 2.54, 2.76, 2.67 | 2.79, 2.75, 2.73 | 0, 0, 0 | 0, 0, 0 |
| metro+relayed | iroh | 787, 783, 782 | 789, 791, 791 | 10.28, 10.11, 10.03 | 10.33, 10.19, 9.43 | 0.20, 0.47, 0.33 | 0.07, 0.27, 0.27 |
| | ICE | 289, 290, 290 | 291, 290, 291 | 2.87, 2.85, 2.85 | 2.86, 2.77, 2.62 | 0, 0, 0.07 | 0, 0, 0.07 |

| at the relays | way | Mbit/s out: old | new | CPU for the race, %: old | new |
|---|---|---|---|---|---|
| a race that needs none | iroh | 0.264, 0.247, 0.258 | 0.259, 0.253, 0.266 | 1.3, 1.5, 1.6 | 1.6, 1.6, 1.7 |
| | ICE | 0.003 in each | 0.003 in each | 0.1 in each | 0.1 in each |
| each of two relayed players | iroh | 2.20, 2.21, 2.20 | 2.22, 2.22, 2.21 | 12.5, 12.8, 12.9 | 13.2, 13.3, 12.1 |
| | ICE | 0.55, 0.56, 0.55 | 0.56, 0.55, 0.56 | 5.0, 5.0, 4.9 | 5.0, 4.7, 4.4 |

| ICE, by the new runs' medians: `metro` / `world` / `jitter` | goal | measured | |
|---|---|---|---|
| upload with a button, kbit/s | 285 / 330 / 510 | 277 / 340 / 485 | missed on `world`, as by plain UDP |
| with a stick | 450 / 560 / 650 | 450 / 532 / 702 | missed on `jitter`, as by plain UDP |
| CPU with a button, % of iroh's | 33 | 31 / 32 / 35 | missed on `jitter` |
| with a stick | 45 | 44 / 45.5 / 42 | just missed on `world` |
| CPU on `metro`, % of a core | 1.5 | 2.35 | missed, and plain UDP takes 2.09 |
| Mbit/s at the relays: a relayed player; a race that needs none | 0.75; 0.1 | 0.56; 0.003 | met |
| stall with an uplink of 400 kbit/s on `world`, % | 0.5 | 0, and 0.07 at worst | met |
