# Fewer wake-ups and bytes

[ice.md](ice.md) has the roofline. On a far network a peer woke for every datagram, which doubled its CPU, and about a sixth of its upload bought nothing.

## Waking when the screen needs it

A node took itself for starved whenever a screen *with no cushion* would have been, which on `world` is always. An earlier trial woke once, 2.5 ms before each beat. That stalled
every display that isn't 60 Hz, so it was used on no other. Now the screen says how long after its beat it wants a frame (`News::Leeway`). The node sleeps until 2.5 ms before the first frame that it
lacks is wanted, or before the first refresh after that if it knows the display's. Only if it still lacks the frame then does it wake for datagrams.

Real processes on `world`, three races of 25 s for each cell, old and new side by side on five busy cores, in the `dev` profile. Stall is the median race's, and the worst's.

| display | % of a core: before, after | stall %: before, after | lag: before, after |
|---|---|---|---|
| 60 Hz | 7.0, 2.8 | 0.14 (0.20), 0.14 (0.27) | 12.03, 11.95 |
| 75 Hz | 5.5, 2.8 | 0.07 (0.14), 0.14 (0.14) | 12.12, 12.19 |
| 144 Hz | 5.9, 3.2 | 0.34 (0.40), 0.47 (0.54) | 11.91, 11.96 |
| 144 Hz, 40 s, another seed | 5.0, 3.0 | 0.13 (0.17), 0.21 (0.24) | 11.94, 12.04 |

So displays that are out of step stalled more, and they now ask for their frames 0.4 of a frame sooner. That has not been measured.

## Bytes

The worst seat's kbit/s in the median of ten simulated races at 60 Hz.

| | `metro` | `world` | `jitter` | `edge` |
|---|--:|--:|--:|--:|
| an input leaves its frame to its datagram's report, which saves 2 bytes | 301 | 440 | 552 | 449 |
| and [no second datagrams](deleted-rules.md), nor `Light` | 305 | 413 | 451, for 0.8 frames of lag | 350 |
| and two copies of a run, gossip riding along, and the transit left out | 279 | 384 | 446 | 325 |

Not all of that was kept.

- **Two copies stall `more/loner`**: 0.34% against 0.06%. A lost run is asked for again only after a round trip, so far links keep the third. On `jitter` two cost 0.2 frames of lag and saved nothing.
- **Two copies cost inputs among three.** If both are lost, and the third seat lies, the run is dropped before it goes again. `only-relay-lies` lost a steady seat inputs in 12 races of 1,000, against 2 with three copies before.
  So every link keeps the third while there are three members: 0 of 600, on other seeds.
- **A report of six bytes**, which takes the rest from the last whole one, was not built. A report's word on a frame is safe only with that same report's `height`, and after
  some lost datagrams an older height would pass for it. The whole report is packed tighter instead, and is 12 bytes in a calm race.
- **Leaving out a transit that hasn't changed** saves 15 bits in most reports. If the report with a change is lost, the queue is misjudged for up to eight beats. It is `data/transit-left-out.patch`.
- **A standby relay in every other frame** took `world` from 384 to 362 and `jitter` from 446 to 406, but their stall from 0.06 to 0.08% and from 0.14 to 0.22%, in five races.

## Checking sticks together

Runs with no chain wait for the tick, and each seat's newest goes into one batch. An earlier trial let a newer run replace one that waited, so a forgery could displace an honest run.
Now none is ever given up: if the batch fails, or 36 are waiting, they are checked singly. By ZIP-215 a batch takes just what a single check does, which a test tries with every point of small order in key and nonce.
The trial measured 41 µs a signature against 66. This code's gain has not been measured, and the simulator, which shares its checks, doesn't use the batch.
