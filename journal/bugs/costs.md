# What the fixes cost

Simulated races of the public scenarios, on 60 Hz displays, with seed 1. Each cell is **before → after**.

*Before* is version 3 of the protocol, from the 30 races of [the comparison with GGRS](../../docs/versus.md). *After* is 20 races, and 100 of
`world`. Those ran when all the first fixes were joined, and before the last few, which concern giving up, hung games and the countdown.

| scenario | stall %, median | stall %, worst | freeze ms, median | freeze ms, worst | mean lag, frames | upload kbit/s, median |
|---|---|---|---|---|---|---|
| `metro` | 0.00 → 0.03 | 0.03 → 0.03 | 17 → 33 | 33 → 33 | 6.9 → 7.5 | 269 → 305 |
| `jitter` | 0.03 → 0.39 | 0.14 → 0.64 | 33 → 33 | 50 → 50 | 7.5 → **13.0** | 448 → **698** |
| `wifi` | 0.47 → 0.74 | 1.31 → 1.71 | 233 → 267 | 583 → 583 | 6.9 → 7.6 | 277 → 316 |
| `home` | 0.39 → 0.84 | 1.20 → 1.53 | 117 → 133 | 433 → 450 | 7.1 → 7.5 | 291 → 328 |
| `world` | 0.20 → 0.20 | 0.56 → 0.49 | 67 → 33 | 150 → 67 | 7.5 → **11.6** | 388 → 450 |
| `edge` | 0.11 → 0.06 | 0.17 → 0.14 | 33 → 33 | 50 → 33 | 7.5 → **16.0** | 378 → 453 |
| `beyond` | 0.42 → 0.25 | 1.26 → 0.36 | 50 → 33 | 133 → 33 | 9.0 → **18.6** | 370 → 465 |
| `crash` | 0.00 → 0.17 | 0.08 → 0.34 | 17 → 50 | 67 → 67 | 6.9 → 7.5 | 280 → 320 |
| `dropout` | 0.88 → 1.22 | 1.47 → 1.51 | 200 → 200 | 233 → 217 | 7.5 → **11.7** | 404 → 481 |

After a restart the laptop races again in 0.65 → 0.75 s in `crash`, and 0.98 → 0.89 s in `dropout`, at the median.

The simulator's charge for CPU is 0.26 → 0.28% of a core on `metro`, and 0.25 → 0.70% on `jitter`. It counts only signatures and the like, and real processes were not measured again.

```sh
skidline sim scenarios/world.toml --races 20 --seed 1 --set game.display_hz=60
```

## Which fix cost what

The fixes were measured together. Only W4's was also measured alone, when it was first tried, and it accounts for nearly all of the table.

| fix | cost |
|---|---|
| [W4](W4-settled-frames-undone.md): a frame waits for the word of half of the members | The lag. A seat far from everyone has 19 frames, for 14. A press across the world is shown 4 frames later |
| The same: a report with a digest goes in every beat | An eighth to a quarter more upload. On `jitter` the marks changed in nearly every frame, until [R8](R8-steady-seat-put-out.md)'s last fix: it now has 13.8 frames of lag, about 555 kbit/s and 0.38% of a core |
| The same: a hiccup of any witness can hold a frame up | Bystanders' median stall on `wifi` is 0.06 → 0.36%, and on `home` 0.11 → 0.53%. Full uplinks stall the race ([R10](R10-full-uplinks-stall.md)) |
| The same, for a game with one thread | A median stall of 0.7 to 1.2% on `world`, `edge` and `jitter`, where the gate had allowed 0.3% at most |
| The same: the cushion may be 200 ms | It takes some seconds to grow, and frames are skipped as it shrinks: in 1 of 80 drawn races that was more than the gate's 0.25 points over stall, so the gate now allows 0.75, which is 200 ms in 27 s. A lag switch of 200 ms on a near network may go unbenched |
| [W2](W2-ranked-last-for-giving-up.md): giving up makes no seat removable | A dead race is given up after 60 s, for 30 to 35. A death in a long standstill costs the result (X7) |
| [R20](R20-halt-that-nobody-can-reach.md): a game that hangs stops being a witness sooner | The median stall on `hitch` is 0.16 → 0.32%. It is put down to this fix by reading |
| [W3](W3-misled-seat-removed.md): the finish waits for a member that could bring a proof | A death at the line delays the result by the window: 1.6 → 10.2 s |

Beyond one continent, no stall figure [stands](../../docs/formats.md#when-a-stall-figure-stands) any more by the lab's own rule, which allows a lag of 8.1.
The rule is unchanged, so that `sim` goes on saying so. The smoothness gate has a limit on lag for each scenario instead.

## The gate's own run

100 races of each row of `smooth`, after the fixes. [The figures from before](../../docs/figures.md) have the same seeds. The largest change
that the table above does not show is `poor-wifi`, whose median stall was 1.45%.

| scenario | stall, median / p99 | bystanders' stall | freeze, median / p99 | mean lag | most upload | p99 wait for the result | inputs dropped |
|---|---|---|---|---|---|---|---|
| metro | 0.03 / 0.06% | 0.03 / 0.06% | 33 / 33 ms | 7.50 | 310 kbit/s | 220 ms | 0.00% |
| jitter | 0.42 / 0.64% | 0.42 / 0.64% | 33 / 50 ms | 13.82 | 577 kbit/s | 490 ms | 0.00% |
| world | 0.20 / 0.45% | 0.20 / 0.45% | 33 / 67 ms | 11.56 | 467 kbit/s | 505 ms | 0.00% |
| edge | 0.03 / 0.17% | 0.03 / 0.17% | 33 / 33 ms | 15.99 | 478 kbit/s | 621 ms | 0.00% |
| metro, one thread | 0.00 / 0.06% | 0.00 / 0.06% | 17 / 33 ms | 8.00 | 308 kbit/s | 250 ms | 0.00% |
| jitter, one thread | 1.12 / 1.51% | 1.12 / 1.51% | 50 / 67 ms | 12.99 | 623 kbit/s | 567 ms | 0.00% |
| world, one thread | 1.11 / 1.82% | 1.11 / 1.82% | 50 / 83 ms | 11.19 | 497 kbit/s | 584 ms | 0.00% |
| edge, one thread | 0.61 / 1.31% | 0.61 / 1.31% | 33 / 33 ms | 15.40 | 474 kbit/s | 717 ms | 0.00% |
| drawn | 0.04 / 1.01% | 0.04 / 1.01% | 33 / 67 ms | 8.05 | 538 kbit/s | 392 ms | 0.00% |
| drawn, wireless | 0.63 / 4.32% | 0.25 / 1.63% | 118 / 833 ms | 8.29 | 567 kbit/s | 400 ms | 0.10% |
| wifi | 0.78 / 1.92% | 0.35 / 0.84% | 283 / 700 ms | 7.53 | 329 kbit/s | 386 ms | 0.16% |
| home | 0.84 / 2.29% | 0.47 / 1.73% | 167 / 767 ms | 7.53 | 365 kbit/s | 218 ms | 0.07% |
| crash | 0.11 / 0.30% | 0.11 / 0.30% | 50 / 67 ms | 7.50 | 325 kbit/s | 220 ms | 0.00% |
| dropout | 1.09 / 1.43% | 1.09 / 1.43% | 200 / 233 ms | 11.63 | 500 kbit/s | 494 ms | 0.00% |
| beyond | 0.28 / 0.36% | 0.28 / 0.36% | 33 / 33 ms | 18.60 | 482 kbit/s | 682 ms | 0.00% |
| findings/poor-wifi | 3.48 / 5.01% | 0.50 / 0.92% | 283 / 567 ms | 8.16 | 394 kbit/s | 402 ms | 0.13% |
| findings/poor-wifi-world | 2.85 / 6.27% | 1.00 / 1.56% | 267 / 567 ms | 13.23 | 503 kbit/s | 578 ms | 0.10% |
| findings/blips-world | 1.93 / 2.36% | 1.93 / 2.36% | 217 / 250 ms | 12.00 | 503 kbit/s | 486 ms | 0.00% |
| more/loner | 0.17 / 0.50% | 0.17 / 0.50% | 33 / 50 ms | 9.00 | 407 kbit/s | 502 ms | 0.00% |
| more/hitch | 0.32 / 0.56% | 0.32 / 0.56% | 56 / 67 ms | 7.50 | 338 kbit/s | 259 ms | 0.00% |
| more/lag-switch | 0.99 / 1.40% | 0.99 / 1.40% | 117 / 133 ms | 7.59 | 325 kbit/s | 235 ms | 0.00% |
| more/thin-uplink | 0.28 / 0.53% | 0.25 / 0.53% | 33 / 83 ms | 11.67 | 477 kbit/s | 503 ms | 0.00% |
