# A quarter off the upload

[The first attempt](upload.md) sent fewer datagrams and fewer copies, and each such saving cost stall. This one sends the same things in fewer bytes. A trial with a
model of sizes had said that this would do for a button. For a stick it held each value for four frames, which we didn't want: a game's controls are not ours to blur.
So a stick is still signed in every frame.

All figures are of `skidline sim scenarios/NAME.toml --seed 9100 --set game.display_hz=60`. Upload is the worst seat's in the median race, in kbit/s. Stall is the **mean** over the races of the
worst seat's, with its standard error. "Stick" is `--set game.stick_bits=16`.

## The steps

| | `metro` | `world` | `jitter` | `metro`, stick | `world`, stick |
|---|--:|--:|--:|--:|--:|
| before | 365 | 514 | 603 | 667 | 739 |
| packed parts, a short header, a tag of 6 bytes, links of 12; sequels and no chain for a stick | 282 | 405 | 488 | 447 | 725 |
| sequels for a button too | 272 | 399 | 470 | 445 | |
| a tag of 5 bytes, and the changes of policy below | 269 | 388 | 452 | 439 | 648 |
| four cells in some of a stick's datagrams | | | | 429 | 631 |
| the target | 275 | 390 | 455 | 430 | 640 |

`world` with a stick hardly fell at first, because it had been up against the scheduler's limit. The room went to second paths that had been starved, and its stall fell from 0.79% to 0.40%.

On fresh seeds the five came to 268, 385, 449, 430 and 636 (`--seed 9500`, 8 to 32 races each). Reports then gained the field `decided`, and with `--seed 9600` they are **269, 388, 448, 431 and 639**, with
a median stall of 0.39% in the last. So `metro` with a stick misses its target by 1 kbit/s. Three cells in place of four should meet it, but would be paid for in outages, and was not tried.

Before that field, `smooth --races 30 --seed 9300` passed in every row. `home` looked worse there than in the last hundred races, so it was run on both builds: 0.53 ± 0.09% against 0.52 ± 0.09% before.

## The wire

**Bits, not bytes.** A report was 24 bytes and is 9. One function both writes and reads each part, so the two can't disagree. `bitstream-io` would have done the
shifting, but that is 30 lines, and the library links only cryptography, encodings and a log. The plain form stays valid, and is what a part falls back on if it
can't be packed. So liars, the audit's proxy and anyone's own peer need only be able to read bits.

**A header of 3 bytes** has the seat and 20 bits of the stamp. The tag is still over the whole header. With 16 bits, which come round in 4 s, a pause would have made a
sender unreadable for a round trip. The receiver's `heard` was not enough of a sign by itself, since after a restart it is about the process before. So the sender must be admitted, and the two logs of one height.

**A sequel** leaves out the cells that the receiver has reported holding. Most of what it saves is the mark, which hardly ever changes and was in every run. It was meant for
sticks alone, but it is 10 kbit/s of a button's `metro` too, and a path that every race takes is better tested. Relays can't use it. After a fork a relay's cells
may differ from its receiver's, and an honest relay would be distrusted for a bad signature.

**Links of 12 bytes** were nearly a hole. A second preimage still takes 2⁹⁶ hashes, but a *collision* takes 2⁴⁸, and the signer chooses its own chain. It could give two peers different links for one frame,
and the one with the dead end would then have refused every later link, and every relay of them. `Claim::prolong` now falls back on the anchor.
The race is not hashed into a link, since a claim is unpacked with no context. [The page on short tags](../docs/short-tags.md) prices that.

**No chain for a moving stick.** After three changes in a row a run has no anchor. That is 12 bytes and 64 hashes in each frame, for one more signature when the stick stops.

## Policy

| `jitter`, 16 races each | kbit/s | stall, % | |
|---|--:|---|---|
| none | 470 | 0.059 ± 0.007 | |
| a run in the first three beats | 467 | 0.038 ± 0.007 | kept |
| acknowledgements stand still after 10 frames, not 6 | 466 | 0.045 ± 0.006 | kept |
| a checkpoint's vote waits for a slow receipt | 461 | 0.061 ± 0.007 | kept |
| a report in every fourth beat | 471 | 0.071 ± 0.013 | runs are repeated for what the reports save |

On `world` the repeat in every twelfth datagram always came before a far acknowledgement could. It is now every 24th: 396 kbit/s and 0.225 ± 0.010% in 48 races, against
514 and 0.273 ± 0.013% before all this. A run in the first three beats on *every* link gave 0.259 ± 0.014%, so that is only where there is jitter.

A second path in every other beat had cost stall before. Most such paths are short, though, and have frames to spare. Each now skips only what it can spare.

| `world` with a stick, 16 to 24 races each | tag | kbit/s | stall, % |
|---|--:|--:|---|
| a second path has every frame, and a link at little risk is doubled in every other beat | 6 | 729 | 0.364 ± 0.031 |
| one frame in two | 6 | 682 | 0.382 ± 0.026 |
| the same, and a link at great risk is doubled in every other beat too | 6 | 660 | 0.458 ± 0.053 |
| one frame in four | 6 | 641 | 0.465 ± 0.036 |
| one in two to four, by the time to spare | 5 | 658 | 0.379 ± 0.016 |
| **one in three or four** | 5 | 648 | 0.414 ± 0.022 |
| the same, and every other beat to a neighbour that it stands by for | 5 | 604 | 0.533 ± 0.041 |

## `metro` with a stick

IP, UDP, the header, the tag and a signature are 100 bytes, and 336 kbit/s. Every other beat to peers that are 24 ms nearer than two others met the target, with 428. But in 24
races of `crash` it took the stall from 0.054 ± 0.010% to 0.074 ± 0.010%, and the freeze from 39 to 48 ms. Stall wins.

What was left was the seven or eight unacknowledged values in each datagram, which are there for outages. Every other datagram on a link with time to spare now has four, and so has
a beat's second. An outage of four to seven frames that the sender has not noticed is then made good a beat later, half of the time. We looked for that price in 24 races of each, and it is below what they can show:

| with a stick, stall in % | `wifi` | its bystanders | `crash` | `world` |
|---|---|---|---|---|
| before any of this | 0.76 ± 0.08 | 0.24 ± 0.05 | 0.046 ± 0.008 | 0.79 ± 0.11, in 8 races |
| all that is unacknowledged | 0.72 ± 0.09 | 0.19 ± 0.04 | 0.054 ± 0.010 | 0.41 ± 0.02 |
| **four cells in some** | 0.71 ± 0.09 | 0.19 ± 0.04 | 0.056 ± 0.009 | 0.43 ± 0.02 |

## What else happened

- Smaller claims get through a flood more often. On two of the builds on the way here, the kept race `flood-crawl-three` crawled at 3.5 frames a second instead of giving up, and was at its last frame when
  the simulator's time ran out. It passes now, but by chance. Each certificate restores all of a peer's patience, so a crawl can outlast that limit. That is not mended:
  the checkers rightly demand that nobody gives up soon after a certificate.
- A test of the lab needed two liars' twins to get a rival removed after a cut. They did on 4 seeds of 6 before and on 2 after, by which twin signed first. A kill now shows that breach.
- The hostile fuzzer's moves that aren't parts, such as a new life or a shifted stamp, had become unreachable as kinds of part were added. They are back.

## One form for each part

The four packed kinds were also accepted plain, which only liars and the fuzzer sent. The plain form could say things that the packed one can't, such as a link beyond its chain's end, so every such check had
two ways in. It no longer parses. No honest datagram changed by a byte.
