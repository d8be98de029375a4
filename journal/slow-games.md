# Games that take over half a refresh

If two steps and the drawing don't fit one refresh, a game that has missed one owes two steps, which miss the next, for ever. One slip of the display is enough to begin it. The lab had no cost of drawing, and so saw it only from 8.4 ms of physics.

## The design

A refresh that will overrun in any case also runs the frames of the refreshes that it will miss. The library has no clock, and never sees the drawing. So `simulation/workload.rs` learns from when the game comes back: for each number of steps, how many frames the last such refresh took.
That is in `Simulation`, which every `Player` and binding drives, and needs no call of the game's.

- It believes an overrun only after another, since a busy machine misses a refresh by chance. One that is longer than its steps can explain is a hitch.
- An overrun says nothing of the display's rate, or the trap would pass for a 30 Hz display.
- The cushion keeps those frames in hand. If they are not there yet it falls back at once, which is free, as those refreshes are lost anyway.

## Measured

`world` on 60 Hz displays, two races of 20 s on seed 7. Stall in per cent: the mean of the seats, and the worst.

| physics + drawing, ms | 10 + 0 | 6 + 6 | 12 + 0 | 3 + 9 | 14 + 0 |
|---|---|---|---|---|---|
| before | 33, 48 | 43, 48 | 39, 63 | | |
| work ahead, with nothing in hand | | | 3.0, 7.5 | | |
| that, and a slow screen never eases back | | | 1.5, 7.5 | | |
| work ahead, and the cushion keeps those frames in hand | 0.28, 0.59 | 0.32, 0.42 | 0.93, 2.8 | | |
| that, and one or two frames more | | | 1.0, 2.9 | | |
| **in hand, and it falls back when short** | 0.26, 0.42 | 0.32, 0.42 | 0.41, 0.67 | 0.04, 0.17 | 0.49, 0.93 |

The mean lag was no higher than in the trap. What is left is mostly the learning, once in a race. [Real processes](downloads.md#as-processes) agree.

## What lost

- A first trial worked one frame ahead after four misses, and kept three in hand: 0.7% at 10 ms, and 3 or 52% at 14, by luck. At 12 ms three steps take three refreshes, and gain nothing. It takes four.
- To stay behind after a miss, as after a stall, needs no learning. But each frame that the cushion then eases back is another miss, about one a second. That was reasoned, and not built.
- We guessed that rollbacks caused what was left at 12 ms. There were none: the cushion took a second to rise.
