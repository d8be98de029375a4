# Comparing with GGRS

A stall figure means little until the best-known library has run the same race. The danger is a straw man: GGRS
leaves the game loop to its caller, and the loop decides most of the result. So the benchmark (`crates/bench`,
`versus`) tries several loops on each scenario and gives GGRS the best. [docs/versus.md](../docs/versus.md) has the
current figures and the command.

> Both sides now run on 60 Hz displays, and the set-ups are [new](#on-a-display). The figures before that section are of a game
> that is woken whenever it asks.

## How GGPO and GGRS do it

Read from GGPO at `7ddadef` and the `ggrs` 0.13.0 crate.

| | GGPO | GGRS | ours |
|---|---|---|---|
| bound on rollback | refuses the local input once 8 frames past the last confirmed one | doesn't advance once a chosen window past it, and keeps only twice that window of received inputs | the screen waits at 2 frames past the settled one |
| the button in a stall | stops with the game | stops with the game, after one more input | keeps to the race clock, so one stall doesn't cause the next |
| frame advantage | newest input received plus a whole round trip, against the local frame | the same with half a round trip | a phase in microseconds, from when signed inputs arrive |
| whose word | half of the estimate is the remote's own report | the same | no claimed frame or time is used |
| over several peers | the greatest lead, averaged over 40 frames | the greatest lead, over 30 | the median |
| the remedy | advises the leader to sleep 3 to 9 frames, at most every 240 | advises skipping 3 frames or more, and exposes the whole-frame lead | stretches or shortens each beat itself |
| a silent peer | out for good after 5 s, at the lowest frame any peer reports | the same after 2 s | suspended by a quorum's ruling, and may return |

## Time

GGRS reads `Instant` and `SystemTime`. In real time a busy machine would be charged to it, and patching its
`instant` dependency would leave its pings on the real clock. The benchmark defines `clock_gettime` itself, so the
crate runs unchanged in virtual time, and it refuses to start where that doesn't take. It has been run on Linux only.

It isn't cheap: a race cost GGRS about 7 s of CPU time, 70% of it in scanning hash maps, which it does for the newest
frame at every input of every packet. That is why there are 30 races and short trials. None of that time is charged to it.

## Set-ups tried

All get a 4 s countdown, are polled every 4 ms and at each datagram while an input is awaited, and have their upload
counted only from the first frame shown. Median stall and lag of 3 races of 20 s; `docs/versus.md` describes each.

| set-up | metro | jitter | wifi | world | edge | beyond | dropout |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `example` | 0.00%, 6.0 | 19.86%, 7.7 | 0.41%, 6.0 | 57.03%, 15.4 | 60.13%, 17.0 | 63.05%, 18.7 | 62.02%, 15.4 |
| `wide` | 0.00%, 6.0 | 2.79%, 6.6 | 0.24%, 6.0 | 12.31%, 7.0 | 16.49%, 7.0 | 27.92%, 8.0 | 21.40%, 7.0 |
| `advice` | 0.25%, 6.0 | 2.52%, 6.0 | 0.58%, 6.0 | 12.60%, 7.0 | 15.67%, 7.0 | 28.32%, 8.0 | 18.65%, 7.0 |
| `steered` | **0.00%**, 6.0 | 2.44%, 6.0 | 0.33%, 6.0 | 9.73%, 6.1 | 14.90%, 7.0 | 25.88%, 8.0 | 16.39%, 6.1 |
| `grace` | 0.00%, 6.0 | 0.66%, 6.0 | 0.33%, 6.0 | 6.67%, 6.1 | 10.78%, 7.0 | 23.13%, 8.0 | 13.66%, 6.1 |
| `cushion` | 0.00%, 6.4 | 0.25%, 6.4 | 0.25%, 6.4 | 3.64%, 6.5 | 6.83%, 6.6 | 18.59%, 8.4 | 11.44%, 6.5 |
| `twice` | 0.00%, 6.4 | 0.17%, 6.4 | 0.25%, 6.4 | **2.13%**, 6.5 | **4.31%**, 6.6 | 16.95%, 7.7 | 15.35%, 6.5 |
| `catch-up` | 0.00%, 6.4 | **0.17%**, 6.4 | **0.17%**, 6.4 | 36.94%, 7.0 | 37.38%, 8.6 | 45.64%, 9.2 | 35.78%, 6.5 |
| `hasty` | 0.00%, 6.4 | 0.17%, 6.4 | 0.25%, 6.4 | 2.13%, 6.5 | 4.31%, 6.6 | 16.95%, 7.7 | **3.76%**, 6.5 |
| `late` | 0.00%, 7.9 | 0.00%, 7.9 | 0.08%, 7.9 | 1.00%, 7.9 | 0.08%, 7.9 | **8.19%**, 8.9 | 9.54%, 7.9 |
| `perfect` | 0.00%, 6.4 | 0.33%, 6.4 | 0.66%, 6.4 | 2.52%, 6.4 | 4.38%, 6.4 | 17.30%, 7.8 | 10.51%, 6.4 |

- **The window** is the first thing to get right. At 3, GGRS can't decode a packet whose base input is more than 6
  frames old, and any long round trip does that. For `twice`, a window of 12 gave the same figures as 16. `catch-up` on
  world had 4% with 16, on other seeds, which is still behind `twice`.
- **Pacing** matters little. Steering on `network_stats` comes as close as a perfect shared clock does.
- **The cushion** seemed impossible, since one call both sends the input and steps the game. Running GGRS at 120 ticks a
  second, with a delay of 13 ticks and the game stepping on every second one, separates them.
- The first try at that sent every tick's packet to everyone. It filled the 1,000 kbit/s uplink and stalled 19% on world,
  three times as much as without a cushion. Second packets to the farthest 2, 3 and 4 peers gave 1.9, 2.0 and 2.0% on
  world, and 6.0, 5.1 and 4.2% on edge (5 races of 20 s).
- **Catching up** after a stall, which we do, was expected to help and doesn't on long links: even one frame of it took
  `twice` from 2% to 19% on world. GGRS's inputs are late whenever its game is, which is the likely reason.

## What it shows

- With our grace, cushion and second packets written around it, GGRS is far better than as it comes, and on metro,
  jitter and wifi there is little or nothing between us. Most of the gain there is the loop, which we ship and GGRS doesn't.
- On world, edge and beyond a gap remains. What a caller can't give GGRS is relaying, and a button that keeps going.
- GGRS is let off things that we aren't: over 800 kbit/s of upload, a lag over 6.5 (or 8 on beyond), a set-up picked
  for each scenario, and no signatures. `hasty` in particular would throw out for good any Wi-Fi player who is silent for 300 ms.
- When a peer dies, the survivors may hold different last inputs from it. In 19 of 100 dropout races (`catch-up`, window
  16) one of them then failed GGRS's assertion that a requested input is still in its queue. A panic counts as that
  seat's death, so the others wait out another timeout. With `hasty` the freeze is shorter than ours in the median race,
  but 20 of 30 races had a panic, and its stall and upload figures are those of whoever was left.

## On a display

Our lag on a display may be 8 frames for a seat, and 7.6 on average. The old set-ups, which gave GGRS our cushion, would have been a
straw man: its natural loop is one frame at each refresh, and its natural way to spend lag is input delay. So it now has `locked`
with delays of 6 to 9, and the best of the old set-ups on a thread of its own.

- A delay of 8 is far better for it than any cushion was: 0.03% on `edge` instead of 4.2%, and 0.9% on `world` instead of 1.8%.
  That beats our 0.17% on `edge`, at 0.4 frames more lag. With one thread we have a lag of 8 too, and stall 0.03% there.
- With a delay of 7, which is less lag than ours on far networks, it stalled 2.0% on both in the trials.
- The thread of its own was no use to it: 2.5% on `world` and 6.2% on `edge`.
- On `beyond`, with a delay of 9, it matches our median and has the shorter tail.
