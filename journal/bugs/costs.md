# What the fixes cost

Simulated races of the public scenarios, on 60 Hz displays, with seed 1. Each cell is **before → after**.

*Before* is version 3 of the protocol, from the 30 races that [the comparison with GGRS](../../docs/versus.md) then had. *After* is 20 races, and 100 of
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

[The figures](../../docs/figures.md) are those of the last code, and the later fixes have hardly moved them. The largest change that the table above does not show is `poor-wifi`, whose median stall went from 1.45 to 3.34%.

Two fixes cost much in races that the gate doesn't have. A duel at 180 ms runs at 45 frames a second, where it ran at 59 ([W17](W17-a-duel-is-rushed.md)).
Among three with 7 ms of physics, a death stalls the other two for 54% of a race of 10 s, where it was 1.4% ([W24](W24-a-glitch-that-nobody-contradicts.md)).

## From version 5 to version 6

All the fixes since the release, together. Each cell is **`5b4cea25` → `c6096849`**. In these races they cost half a megabyte of memory and some allocations, and little else that shows.

**Simulated**, by `cargo run --release -p skidline-bench --bin smooth`: 100 races of each of 22 rows. *Before* is the table that the release's documents had, and was not run again.
No row's mean lag moved by over 0.04 frames, no median stall by over 0.06 points, and no most upload by over 1.6%. The wait for the result rose most on `hitch`, from 235 to 290 ms at p99.

| scenario | stall %, median | stall %, p99 | mean lag, frames | most upload, kbit/s |
|---|---|---|---|---|
| `metro` | 0.03 → 0.03 | 0.06 → 0.06 | 6.12 → 6.12 | 311 → 311 |
| `jitter` | 0.08 → 0.08 | 0.17 → 0.14 | 14.06 → 14.06 | 582 → 587 |
| `world` | 0.06 → 0.06 | 0.11 → 0.11 | 12.17 → 12.16 | 470 → 468 |
| `wifi` | 0.75 → 0.75 | 2.09 → 2.12 | 7.48 → 7.50 | 331 → 330 |
| `home` | 0.53 → 0.57 | 1.71 → 1.73 | 7.02 → 7.06 | 361 → 365 |
| `dropout` | 0.59 → 0.57 | 0.71 → 0.71 | 12.66 → 12.67 | 502 → 504 |

**Results**, by `skidline search --races 600 --seed 1`, for which both programs draw the same races: 492 → 493 finished, 30 → 30 were void, and 78 → 77 had no quorum.
The search itself took 886 → 978 s of CPU, once each on a loaded machine. That counts the checkers, which have grown.

**Real processes**, by `skidline race scenarios/metro.toml --set seconds=20 --races 50 --floor`, built with `--profile dist` and run alternately on 32 AMD EPYC cores. These are all three pairs.
The host was busy in the first two, and `race` said so. The runs differ by far more than the versions do, so a change of a few percent in CPU would not show.

| pair | % of a core | times the floor | resident MB | upload kbit/s, median |
|---|---|---|---|---|
| 1, very busy for the release | 3.48 → 3.12 | 5.64 → 4.62 | 12.9 → 12.7 | 404 → 334 |
| 2, busy | 3.18 → 2.99 | 4.33 → 4.43 | 12.1 → 12.7 | 334 → 333 |
| 3 | 2.44 → 2.43 | 4.82 → 5.00 | 12.1 → 12.7 | 334 → 333 |

[W820](W820-a-bound-on-memory-loses-half-a-proof.md) has the allocations: 4% more on `metro`, and 13% with a stick.
None of these races goes over QUIC, where [the changelog](../../CHANGELOG.md) gives 60 to 120 kbit/s more on far links. [The comparison with GGRS](../../docs/versus.md) was written again on `c6096849`, by its own command. GGRS itself moved on `home`, with a panic in 18 → 22 races; why was not looked into.
`skidline population`, on `9ac88b22`: 4 → 4 of 800 races had no result, with a mean lag of 7.89 → 7.89 frames, a stall of 0.48 → 0.47%, and 8.70 → 8.21 inputs lost by each.
Twelve seats, large states and races per machine were not measured again.
