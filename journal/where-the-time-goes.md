# Where the time goes, on `f667d6cb`

This is the first such table, and [a later one](full-size.md) compares with it. `f667d6cb` is the work on holders, ICE and the league before it was [joined](join/README.md) to `054b4d11`, the release of version 6.

**The question for many machines.** One machine holds about 100 races. With 500 to 1,000 live at once, of real `join` clients on three continents, how long does each phase take, does every result hold, and what breaks first?

## Worst news first

1. **`f667d6cb` can't reach 150,000 races.** Its one introducer stops at **1,250**. Its relays' quotas stop at **16,000**.
2. **ICE made the start 3 to 7 times slower than in `054b4d11`.** From call to start takes 0.8 to 1.8 s, where iroh takes 0.25 s. 15% of seats begin before they have heard every rival directly.
3. **The aim of 500 races was not met cleanly.** 247 ran well. At 522 the test's own virtual machines were overloaded, so the table is of 247.
4. **One bad timing of the relays ends `join`**, with "no rival can be within 110 ms": 24 players in the two overloaded runs.

**No result was wrong.** 4,284 races gave 34,225 seats' copies. All pass `skidline verify`, and no race has two statements. After the first six runs the league had 4,038 races finished, against 4,039 with a result. I killed that one's players before they handed in.

## The table

`f667d6cb` with a logging patch, release build, on 139 separate virtual machines (AMD EPYC, 560 cores, up to six times apart in a speed test), MTU 1500. They were 110 for players, 27 for coturn, one for HAProxy with TLS, two copies and the introducer, and one for PostgreSQL with a synchronous standby.
15% of players use `--relay-only`. 61% have 18 to 28 ms and 1% loss, and the rest 15 ms and 0.1%. There are no home routers. Each size is one run. Here 1,980 players come over 45 s and race twice, with seed 3. A "machine" is a player's process.

Round trips: **L** to the league (27, 116 or 196 ms), **Q** to the nearest relay (32), **R** the race's longest (57). A sync counts as 1 ms. Limit and ratio are of the median seat.

| phase, ms | half | 90% | last | limit | ratio | to 90%: CPU, sending, disk, no core, waiting (%) | waiting for | why the last were last |
|---|--:|--:|--:|---|--:|---|---|---|
| launch | 370 | 630 | 2,123 | 3 L + 7 = 328 | 1.1 | 4, 0, 2, 2, 93 | TCP, TLS, greeting | far and lossy |
| time the relays | 245 | 273 | 416 | Q = 32 | **7.7** | 3, 0, 0, 3, 94 | far relays, three probes each | lossy |
| queue, first race | 782 | 2,486 | 22,143 | L + eight arrivals = 285 | **2.8** | 0, 0, 0, 1, 99 | rivals | kept to one relay's players for 5 s; the very last found nobody |
| queue, next race | 1,364 | 3,993 | 18,901 | the same, 196 | **7.0** | 1, 0, 0, 1, 98 | rivals of like rating | the same |
| call saved | 23 | 37 | 394 | 2 syncs | **11** | 39, 0, 29, 12, 20 | the 20 ms poll | starved machine |
| links open | 1,369 | 3,469 | 6,736 | R = 57 | **24** | 9, 1, 1, 7, 82 | introducer, ICE, DTLS, SCTP | 91% waited seconds for a channel: SCTP retries after 3 s |
| start ruled (beside links) | 1,238 | 1,905 | 4,204 | 2.5 R = 143 | **8.7** | 9, 1, 1, 7, 82 | links | 76% were furthest from the league |
| countdown | 1,597 | 1,625 | 1,815 | 1,500 | 1.06 | 5, 1, 0, 4, 90 | the clock | starved machine |
| racing, less frames/60 | 17 | 33 | 233 | 59,750 in all | 1.00 | 3, 1, 0, 4, 92 | the next frame | not traced |
| last frame to result signed | 165 | 220 | 507 | 2.5 R = 143 | 1.2 | 10, 1, 0, 7, 82 | votes | a starved rival |
| saved | 6 | 13 | 470 | 2 syncs | **3.2** | 42, 1, 68, 14, 0 | the disk | starved machine |
| ready to queue | 491 | 560 | 1,056 | a frame, 17 | **29** | 3, 1, 0, 2, 94 | the 400 ms linger | a starved rival |
| receipt (from saved) | 756 | 3,238 | 4,968 | L + 2 = 109 | **6.9** | 2, 0, 1, 2, 95 | a ride on the next entry | that is held for up to 3 s |
| **call to first frame** | 2,867 | 3,563 | 5,841 | 1,643 | 1.7 | 7, 1, 1, 6, 86 | | |
| **last frame to next first frame** | 5,254 | 8,196 | 23,913 | 1,977 | **2.7** | 4, 1, 1, 5, 89 | | |
| **launch to receipt** | 66,669 | 69,879 | 86,912 | the sum, 62,389 | **1.07** | 4, 1, 0, 4, 92 | | |

The whole job took 183 s, but for one late race that I stopped at 190 s. Its limit is 169 s: the arrivals, and two races. Shares come from CPU clocks, `schedstat`, and timers round `sendto` and `fsync`. They add up threads, and can pass 100.

**A press** (707,330 of them, from reading the button): lag is **99 ms**, and **236** at p99, against an input delay of 67 to 100. Its stall is 0 frames, and 1 at p99. A race's worst stall is 0.34%, and 6.1% at p99.
A *starved* machine lost a fifth of its time to its host. Those had 10% of the seats, and 83% of the slowest 1% of presses. In the 218 races with none, the worst stall at p99 is **0.71%** and lag 150 ms. With one, the *other* seats have 1.85% and 216 ms.

## More load, and faults

| races live | players | call to first frame: half, 90% | lag: p50, p99 | worst stall, %: p50, p99 | loss | results |
|--:|--:|---|---|---|--:|---|
| 247 | 1,980 | 2.9, 3.6 s | 99, 236 | 0.34, 6.1 | 1.6% | 495 of 495 |
| 522 | 4,180 | 3.2, 4.2 s | 133, 400 | 3.6, 33 | 8.7% | 1,565 of 1,566; I stopped one |
| 927 | 8,360 | 4.2, 8.7 s | 391, 4,176 | 69, 167 | 34% | 972 of 1,030 |

**The players' machines broke first**, 84% and 98% busy, much of it for the virtual network. In the product, links broke first: 58 races were called off, since opening them took about 9 s.
Relays are timed once for an entry. So 122 late players who had timed them at 51 to 110 ms were not called in 70 s.

**A relay and a player's machine were destroyed** at 247 races. All 493 races had a result, and no later call named that relay. Six of its races froze for 0.3 to 0.4 s. The 15 that lost seats froze for 164 ms at most, and signed up to 6.4 s late.

## `054b4d11` beside it

On one machine, with the same delays: seed 1, nine races of 10 s in each cell. iroh had `--no-relay`, so no relayed seats. Medians for L of 27 / 116 / 196 ms:

| ms | `054b4d11`, iroh | `f667d6cb`, ICE |
|---|---|---|
| links open | 156 / 169 / 168 | 754 / 1,152 / 1,952 |
| call to start ruled | 244 / 261 / 253 | 806 / 1,259 / 1,711 |
| result signed; ready to queue | 138; 477 | 143; 478 |
| receipt | 137 / 280 / 363 | 1,031 / 904 / 1,169 |
| last frame to next first frame | 4,049 / 4,319 / 4,426 | 4,287 / 4,886 / 5,640 |

iroh has the addresses in the call. ICE takes about 6 L to fetch them, and then 0.34 s for DTLS and SCTP, which a native race does not use.

## Four trials

They are in the patch, behind `SKIDLINE_TRY`. They ran together at 247 races, with the same seed. Each acts on its own phase, and `early` also ran alone on one machine, with a like gain.

| trial | phase | half, 90%, last: before | after |
|---|---|---|---|
| `early`: send bare once a pair answers | links open | 1,369, 3,469, 6,736 | 887, 1,552, 2,835 |
| | seats that start without a link | 580 | **0** |
| `linger`: stay on in the background | ready to queue | 491, 560, 1,056 | 11, 18, 85 |
| `timed`: keep the timings | next race's timing | 245 | none |
| `city`: relays within 8 ms are one place | first queue | 782, 2,486, 22,143 | 631, 1,113, 18,972 |
| | races at a relay | 10 to 84 | 29 to 45 |
| all | last frame to next first frame | 5,254, 8,196, 23,913 | **4,105, 5,451**, 21,530 |

Stall fell too, but the hosts were calmer, so I claim nothing. `linger` does not yet hold the process open at its exit, and `timed` never renews.

## 150,000 races

| | measured | so (reasoned) |
|---|---|---|
| introducer | It seats 10,000, and hangs up on the next. A seat holds its socket all race. | 1,250 races. The league takes one URL, and 120 are needed. |
| `deploy/stack` | Its introducer adds the first two relays for every player who does not hide. With quotas cut to 1,000, 1,962 players filled them, and 686 were warned. All races ended. | Those two fill at about 550 races. |
| relays' places | Every player holds two. | 600 relays of 4,000 places. A league may list 64. |
| relays' CPU | 1.5 to 2.0 s a race | 3,800 to 5,000 cores |
| league | 56 ms a race in the copies, 41 in PostgreSQL, 144 in the proxy and 18 in the introducer, at 41 races a second | 650 cores. The manual has 4.7 and 1.9 ms, with no proxy and fuller batches. **Not shown either way.** |
| a player | 3.9% of a core, and 287 kbit/s (428 at p99) | The 1% is missed. |

**Wrong guesses.** I expected a dead seat to hold the rest for 11 s after the result: it is 0.5 s. I sized the players' machines by a run of 19 races, and they held half as many.

## What it says to build

1. **Put addresses in the call, and take the introducer out of native races.** Keep one endpoint and its relay addresses across races, with a login from the greeting. Send the candidates with the entry. After the call, check pairs and send bare. Open DTLS only for tabs, parties and feeds. Not built: iroh's 250 ms shows what it can gain. It lifts the cap of 1,250, and most of the 130 ms of CPU that a start costs. The price is a new entry and call, and relays chosen by each player. Goal: call to start within 300 ms, and 600 at p99, anywhere, with 15% relayed. Land `early` first.
2. **List places, and not relays.** A place is a pool, from which the league picks by load. Players time one address in each, in the background, and again after a refusal. Stop the stack's introducer from adding relays to a league's race. Goal: 600 relays within 1.3 times of even load, and no exit for one timing.
3. **Queue at the result**, with `linger` and `timed`, and answer an entry's receipt at once. Goal: last frame to queued in 200 ms (207 measured), a receipt within 2 L, and the next first frame within 3 s at half and 4.5 s at 90%. What remains is the matcher, which bears 3 points of rating for each 2 s of waiting.
4. **Load the league through its proxy, with real clients' connections.** Goal: 20 ms a race in all, from 259.

[data/time](data/time) has each run's table, and the patches that logged the phases and held the trials. `tools/phases` now prints the waits round a race on one machine, and [links](links.md) has what came of the first and third of these.
