# Rejoining with a big state

## The problem
A rejoin took 3.3 s with 1 MiB however fast the lines were, since no peer ever sent over 950 kbit/s. With 10 MiB the player never raced again ([R81](bugs/R81-a-long-fetch-never-ends.md)).

## Finding what a line can spare
All the racers serve at once, so if they overrun their lines, every screen stalls. Only the last of these was built.

| | |
|---|---|
| Raise the limit, and let a queue bring it down | A queue takes most of a second to show. By then a line of 1 Mbit/s has lost inputs. |
| Double the pace in each round trip | It overshoots by a round trip of queue, which is more than the allowance can spare. |
| The fetcher measures the pieces' spacing, and names a rate | A liar could have any racer flood its own line. |
| **A tiny datagram to each racer behind the pieces** | With the beat's first datagram it makes a pair, whose spacing the reports already carry. No change of the wire, and no queue. |

The estimate is a lower bound: it counts only the bytes from before the last round trip, and rounds the reported spacing up. So it rises by itself as evidence comes. The lower middle link counts.
A snapshot and the race take 60% of that, just behind a beat's inputs. A line that is found slow is probed only now and then. A seat that is racing gets none of this, since it could ask for ever. So a [repair](big-repairs.md) is no faster.

## Measured
`scenarios/more/big-state.toml`, simulated: uplinks of 10 Mbit/s, a downlink of 50, and a state that doesn't compress. Seconds from the restart until it races, the median and the worst.

| state | races | before | with the spare pace, and up to 120 pieces in flight | and a first window four times as wide |
|---|--:|---|---|---|
| 256 KiB | 6, 12, 12 | 1.25, 1.46 | 1.05, 1.18 | 0.90, 1.27 |
| 1 MiB | 6 | 3.28, 3.37 | 1.17, 1.38 | 1.17, 1.38 |
| 10 MiB | 3 | never, at `96d1da74` | 3.72, 3.78 | not run: its window was the widest already |
| 1 MiB, uplinks of 1 Mbit/s | 6 | 3.32, 3.52 | 3.32, 3.44 | 3.32, 3.44 |

The others' stall was 0.34 to 0.36% at the median in each, which is the crash itself. Seven servers at 60% of their lines would bring 10 MiB in 2.5 s, and a rejoin with no state takes 0.5 s.
With 256 KiB the time is round trips: three for the hashes, two or three for the pieces, and one more with a timeout for any that is lost. The aim was 1 s in every race, and it is missed in the worst.

## Compression
Two worlds of the rapier engine, with 150 and 800 boxes that have just fallen, take 267 kB and 1.5 MB.

| | smaller by | MB/s |
|---|--:|--:|
| lz4, whole | 2.4, 2.2 | 750 |
| zstd at level 1, whole | 3.4, 3.1 | 420 |
| zstd at level 1, each piece alone | 1.8 for the larger | |

It was left out. A certificate covers the pieces, so that each can be checked as it comes. To compress the whole, every peer must do so at every checkpoint and get the same bytes. That makes one version of a compressor part of the protocol,
and costs the thread that talks 2.5 ms for each MiB. On fast lines it would save about 0.3 s of a rejoin with 1 MiB. On thin ones it would save two thirds, so it is the thing to try next for those.

## The lag afterwards
After a restart, the player's lag is within a frame of its usual in the first second, in 15 of 15 races on this network and on `world`. After a pause of 3 s on `world` it is up to 4 frames more at first, and within 2 after 2 s.
After a **cut** of 3 s it is 8 frames more for over 14 s, in 10 of 10. That is no cushion but extra delay: one outage falls in three of the line's seconds, and passes for a line that keeps having gaps.
[Counting it as one](data/an-outage-is-one-gap.patch) leaves 3 frames on one continent, and changed nothing on `world`. It was not held to the lag switch or the smoothness gate, and so is left out. [Forgetting it altogether](full-lines.md#one-outage-is-no-gap) ended it.
