# Slower returns, lost inputs and a loner's freeze

[The figures on a fresh seed](final-figures.md) showed four things that were worse than at `96d1da74`, and three aims for a returning player were missed.
All races here are simulated at 60 Hz, once each. Trials are on seed 7, with the switches of [`returns-trials.patch`](data/returns-trials.patch) on `d295cbe4`. Pairs are median / worst, or mean / worst where it says so.

**Only the quicker request for a last piece is in the library.** Four more mends are in [`quicker-returns.patch`](data/quicker-returns.patch), with their tests. They change the timing of most seeded races, and [have not passed the whole gate](#what-the-patch-has-passed).

## Lost inputs: a trade that stays

[The outvoted juror had been blamed](quicker-verdicts.md#where-the-debt-came-from). Most of it is another thing. A seat that signs early now gets a deadline up to 3 frames shorter, so that the words on its drop can cross before screens need them.

| `poor-wifi`, 21 races | dropped, % | bystanders' stall, % | mean lag | upload |
|---|--:|--:|--:|--:|
| `96d1da74` | 0.128 | 0.48 | 8.23 | 353 |
| **today** | 0.187 | 0.20 | 7.45 | 333 |
| that deadline 1, 2, 3 frames longer | 0.158, 0.149, 0.139 | 0.22, 0.28, 0.36 | 7.46, 7.50, 7.51 | 335 |
| no hurry for the rest of a gap | 0.180 | 0.22 | 7.43 | 335 |
| 2 frames more extra delay for a spiky line | 0.153 | 0.20 | 7.60 | 336 |
| that, and a deadline 2 longer | 0.123 | 0.25 | 7.64 | 335 |
| 1 frame more, a deadline 2 longer, and no hurry | 0.116 | 0.34 | 7.54 | 334 |

The last row but one takes back all the inputs. It costs the poor seat about 1.5 frames, and moves bystanders further from their aim of 0.15%.
In the gate's 200 races of the population it loses 8.18 inputs a player for 8.46, and freezes 5.95% for 6.79, at a lag of 7.71 for 7.70 and a p99 stall of 2.95% for 2.76.
So it is the one to try next. It has had no other seed and no test. Over 800 races the population already loses fewer inputs than at `96d1da74`, 8.14 against 8.48.

On `home`, 21 races drop 0.056% at `96d1da74`, 0.058% today, and 0.052% with the old deadline. So the cause is likely the same, and its size goes by the seed.

## The loner's freeze

In 7 races of 100 the far seat froze for 116 to 266 ms, each time for want of one near seat's stream. Three copies of a run are all lost once in 8,000 times at 5% loss, and asking again takes a round trip.
[Second datagrams](deleted-rules.md#deleted) on far links had made that rarer. It was a wrong guess that the missing standby relay was to blame: with it the worst freeze is the same.
The patch sends a fourth copy, six beats after the first, over a far link that loses more than 3%.

## The slower rejoins

**`home` did not get slower.** The uploader now races on through its queue, so its rejoins of 0.6 s have left the median. The downloader's are left, and the slowest of 21 races took 946 ms before.

**`dropout`** loads its snapshot 20 ms later than it did, and signs 40 ms later. The rest lies between that and the first frame on its screen that counts. Two faults showed there.

- A new process jumps its clock as soon as it has measured four of seven others, and so by the least of those. It then forgot them and was deaf for 250 ms, still 95 ms late. In the patch a seat that is out jumps again at once.
- The backlog that it catches up on passes for a long wait, and sets the longest cushion. In the patch a seat that is out takes no wait from four frames that come at once.

| ms until it races, mean / worst of 14, or 28 with 256 KiB | `dropout` | a cut of 3 s on `world` | 256 KiB |
|---|---|---|---|
| `96d1da74` | 859 / 1,032 | | |
| before | 1,074 / 1,292 | 824 / 983 | 974 / 1,130 |
| jumping again | 1,009 / 1,074 | 743 / 949 | |
| no cushion from a backlog | 1,067 / 1,292 | | |
| both | 995 / 1,070 | | |
| **a lost last piece is asked for 60 ms sooner** | | | 952 / 1,080 |
| all three | | | 903 / 1,026 |
| not kept: a clock that may run 12 frames past its floor while it catches up | 1,126 / 1,292 | 694 / 949 | 1,000 / 1,180 |
| not kept: pieces shared out evenly among the servers | | | 982 / 1,156 |
| not kept: its clock goes by plain round trips | 1,087 / 1,287 | | |

Three samples of a clock in place of six gained nothing, and a first window three times as wide 17 ms. With 256 KiB the hashes alone take until 330 ms, and the pieces 200 more.
**About 140 ms of `dropout`'s median are not explained.** On another seed the seat is out for as many frames as it was, 25.56% of the race against 25.49. So that is most likely a screen that is further behind, and no later readmission.

By itself and on seed 4242, the quicker last piece shortens only the worst rejoins. Mean lag and upload stay as they were, and no steady seat loses an input.

| state | races | rejoin, ms: before; now | stall, %: before; now |
|---|--:|---|---|
| 256 KiB | 42 | 940 / 1,136; 940 / 1,103 | 0.33 / 0.50; 0.33 / 0.83 |
| 1 MiB | 14 | 1,223 / 1,413; 1,214 / 1,330 | 0.24 / 0.36; 0.24 / 0.36 |
| 10 MiB | 3 | not run; 3,615 / 3,635 | not run; 0.36 / 0.71 |

With 256 KiB the worst race stalls more on seed 7 too, with a freeze of 83 ms for 67. That is not traced, and is gone with the patch.

## Behind a long queue

A queue of 600 ms takes that long to drain. The seat signs nothing until reports show that it has, which is 110 ms more. [Signing all along](data/signing-behind-a-long-queue.patch) deletes that rule.

| ms from the upload's end, 14 races of seed 4242 | today | signing all along |
|---|---|---|
| `metro`, 600 ms, 10 Mbit/s | 949 / 1,042 | 871 / 887 |
| `world`, 380 ms, 10 Mbit/s | 899 / 914 | 784 / 799 |
| `world`, 600 ms, 10 Mbit/s | 1,150 / 1,300 | 1,026 / 1,047 |
| `world`, 600 ms, 1 Mbit/s | 1,202 / 1,320 | **1,521 / 1,725** |

That column has the patch too. The last row is why it lost. A thin line drains by degrees, so for a moment its queue seems bearable. The seat takes 12 frames of extra delay, and jurors then want half a second of proof.
It would have to tell a queue that drains from one that stands. Counted from when the queue is empty, as the checker does, today's are all under a second.

## The lag after a return

It is all cushion. A watcher waits for words, the return stalls every screen, and what those add eases back by under a frame a second.

| frames more lag, 2 s after a queue of 600 ms on `world`: mean / worst of 14 | its own | the others' |
|---|---|---|
| before | 3.0 / 4 | 1.2 / 2 |
| forgetting the waits from while it was out: not kept | 1.9 / 3 | 1.2 / 2 |
| easing back four times as fast for 2 s: in the patch | 1.4 / 2 | 1.2 / 2 |

## The patch on another seed

Seed 4242, together with the quicker last piece and with signing all along, which only a long queue brings into play. Each cell is before → after.

| | races | what it is for | stall, % | mean lag | upload |
|---|--:|---|---|---|---|
| `loner` | 56 | worst freeze 217 → 50 ms | 0.11 → 0.08 | 8.26 → 8.31 | 357 → 366 |
| `dropout` | 21 | back in 1,013 / 1,302 → 1,006 / 1,103 ms | 0.70 → 0.70 | 11.78 → 11.77 | 418 → 417 |
| a cut on `world` | 14 | back in 709 / 1,020 → 740 / 815 ms, with 1.8 → 0.4 frames more lag | 1.10 → 1.05 | 12.18 → 12.04 | 450 → 456 |
| 256 KiB | 42 | back in 940 / 1,136 → 896 / 1,038 ms | 0.33 → 0.31 | 6.17 → 6.16 | 474 → 473 |
| 1 MiB | 14 | back in 1,223 / 1,413 → 1,197 / 1,330 ms | 0.24 → 0.23 | 6.17 → 6.17 | 496 → 495 |

No steady seat lost an input in any.

## What the patch has passed

With signing all along, it passed the lab's `faults`, `holes`, `sim` and `check`, the tests of sessions, spectators and cost, and the gate's two searches of 600 and 200 races. Two seeded tests turned, and neither was traced.

- In `a_hidden_fork_comes_to_light_before_anyone_votes_against_its_victims`, no proof is seen to arrive in the race of three near liars. Every promise holds in it, and 16 other seeds end void as they should.
- The known issue `a_seat_that_rejoins_beside_liars_loses_no_input` no longer fails.

Its unit tests pass. The twenty seeds of each fixed bug did not run to their end. `smooth` and the population were not run.

## Light links

`Redundancy::Light` stays. With a stick, `metro` uploads 525 kbit/s with it and 536 without, and on uplinks of 500 kbit/s the lag is 6.61 frames for 6.75. With a button it saves 3 kbit/s. These are 7 races of 15 s.
`links_with_time_to_spare_carry_less_of_a_moving_stick` holds the first.
