# Half pace, and late ticks that change no mark

One machine held 100 races and collapsed at 125, since a peer that is woken late costs more than one that is not. Half pace, two beats at a time, was tried as
the cure, and it put steady players out. This page has the design that doesn't. [density.md](density.md) has what it does for a machine.

Figures are from `skidline sim`, on three races of each row with the same seeds. *Keys* is its `CPU % of a core`, which counts only signatures and their checks, at 50 µs each.

## The spiral

A mark says "I had your input within so many frames". A juror says the least that is usually true, since frames wait for that. When a sender's tick is late the juror's
mark must change, and change back, and each change is a signature and seven checks. `metro`, 15 s, no display, `--set machine.wake_late_ms=N`:

| woken late, p99 | | keys | upload, kbit/s | inputs dropped, % | lag |
|---|---|--:|--:|--:|--:|
| never | | 0.292 | 331 | 0 | 6.43 |
| 15 ms | as it was | 0.298 | 332 | 0 | 6.44 |
| 40 ms | as it was | 0.625 | 388 | 0.065 | 6.66 |
| | a mark that has risen stays up, by 2 frames at most, until one is due anyway | 0.572 | 379 | 0.047 | 6.63 |
| | the same, a frame of slack, and two more for a deadline | **0.358** | 323 | 0 | 6.75 |
| | that at half pace | 0.370 | 222 | 0 | 9.92 |
| | and without the mark that stays up: **kept** | 0.374 | 220 | 0 | 10.02 |
| | two frames of slack | 0.356 | 217 | 0 | 10.11 |
| 15 ms | half pace with no slack | 0.444 | 254 | 0 | 8.55 |
| | with it | 0.342 | 224 | 0 | 8.75 |

So slack alone takes out four fifths of the added signatures, for a tenth of a frame. Half pace without it signs *more* than full pace, since a lost datagram then ages a stream by two frames.
The guess that coming back down is what costs was wrong: it is going up at all.

A juror can't tell a late sender from a late network, so it goes by its own machine: a *strain* begins when the mean of its last 16 wake-ups is 2 ms late. Whoever sleeps measures
that (`Peer::wait`), and not the node. To the node, slow physics or a caller that ticks at its own rate would look the same as a busy machine.
A rival on a quiet machine therefore still follows one late peer's ticks with its marks. That costs it signatures, and makes nobody later.

## Half pace

| | the first trial | now |
|---|---|---|
| when the two cells are signed | one late, one on time | one on time, one a frame early, with an extra delay of 1 in both marks |
| timers that count beats | ran at half speed | run as ever: a tick takes both beats, and sends once |
| the screen | every wait counted as two frames longer, so the cushion jumped | a bolster of one frame on the cushion, eased in at 1 ms a beat |
| second datagrams | none | as asked |
| `jitter` | a steady player out in 5 races of 10 | nobody in 1,000 |

Signing early is the mend. The others get no input later than at full pace, so whoever halves pays for it. Both cells declare the same delay, or the mark would change in every frame.

40 s with a 60 Hz display, all eight seats at the same pace. Upload is of the worst seat and the whole race.

| | upload, kbit/s: full | half | lag: full | half | stall %, median and worst: full | half |
|---|--:|--:|--:|--:|---|---|
| `metro` | 298 | 188 | 6.2 | 8.3 | 0.04, 0.04 | 0.04, 0.29 |
| `metro`, a stick | 480 | **274** | 6.1 | 8.3 | 0, 0.04 | 0.04, 0.08 |
| `world` | 391 | 226 | 10.8 | 14.4 | 0.08, 0.13 | 0.13, 0.13 |
| `wifi` | 311 | 195 | 6.7 | 9.5 | worst 1.00 | worst 1.05 |
| `jitter` | 571 | 300 | 11.7 | 15.5 | 0.13, 0.13 | 0.21, 0.25 |

- With no bolster a stick's lag was 6.9, but it stalled 0.23 and 0.45% in races of 15 s, against 0 and 0.11%.
- Leaving out second datagrams saved nothing (274.4 against 273.5), and was not kept.
- With no display the screen is a whole number of frames behind, so that one wake-up does for it and the node.
- `search --races 150 --seed 5`, with every peer made to take half pace, broke no promise.
- In 2 of 1,000 races of `jitter` a steady seat took its line for a poor one, and a longer delay. **That is not mended.** The guess was that its own sleep lengthens the trips
  that it measures, so it now takes two frames off those. The same two races failed again (`sim scenarios/jitter.toml --races 1000 --set config.pace=half --set game.display_hz=60`: 224 and 409).
  The next guess is silence: with half the datagrams, all seven jittery links are quiet for four frames by chance. With two links it is indeed far commoner ([R1500](bugs/R1500-half-pace-takes-chance-for-a-gap.md)).

**A seat that had been cut off stayed out for 12 s more**, if it had a display. [Real races](promises-on-version-7.md) found that: the search above had not.
The bolster eased its sum with the cushion. A stall's cushion of a second goes at once, but that sum went at 1 ms a beat, and a seat so far behind signs nothing. Now the bolster is two frames at most.

It is off in a duel, which has no extra delay; for a seat that is out, which must show that it is in time; and on one thread, where the trial stalled 6 to 45%.

## Why a game's default is full pace

Half pace was meant to begin by itself on any busy machine. It relieves one only if peers are what keeps it busy. `metro` with a display, 30 s:

| woken late, p99 | stall %: full | adaptive | lag: full | adaptive |
|---|--:|--:|--:|--:|
| 15 ms | 7.6 | 7.2 | 7.1 | 9.5 |
| 30 ms | 19.8 | 22.3 | 8.1 | 10.1 |

The stalls are the game's own missed refreshes. A player on a busy laptop would pay two frames for nothing, and so gets only the slack. `Pace::Adaptive` is for machines with many peers,
and `race` chooses it for more races than cores. There a strained node also looks at its socket once in a frame, where it would wake for every datagram.
