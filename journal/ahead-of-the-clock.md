# The screen ahead of the clock

Among near wired players a frame stands about three frames before it is due, and the screen waited for the clock all the same. A server gives those players a lag of 2.8 frames, and we gave 6.9.

## The design

`Config::max_lead` lets the cushion go below zero. Only frames that stand are released, and the screen still guesses two, so nothing is agreed and each peer may have its own.
It always leaves one frame of the input delay, since the seat's own input must be signed. Deadlines, blame and upload still go by 6 and 2 frames. A stall ahead of the clock blames nobody.

## Against a fitted input delay

Wired players in races of 30 s of the population, on seed 7. Lag is in frames, and stall in per cent. Upload is of each race's worst seat, in kbit/s.

| | 70 races, before promises: lag / stall / upload | 50 races, with promises in every race |
|---|---|---|
| neither | 6.76 / 0.223 / 330 | 6.56 / 0.173 / 328 |
| **a fitted delay** | 5.74 / 0.352 / 359 | 5.39 / 0.287 / 361 |
| a lead of 5 | 6.14 / 0.303 / 330 | 5.70 / 0.286 / 327 |
| that, and links get redundancy by the lead | 6.14 / 0.309 / 334 | |
| a lead, and jurors sign with no slack, as at a short delay | | 5.51 / 0.294 / 343 |
| that, and rare waits covered by 32 ms, for 16 | | 5.73 / 0.278 / 343 |
| the same by 4 ms | | 5.18 / 0.311 / 343 |
| the same by 16 ms, easing back at a fifth of the speed | | 6.11 / 0.231 / 343 |

As it is now, where a near race takes no promises, 50 races of seed 4242, to which nothing was tuned, gave 7.43 / 0.220 / 336 with neither, 6.53 / 0.338 / 374 with a fitted delay, and 6.82 / 0.279 / 336 with a lead.
Three races of 30 s on seed 9, at 60 Hz, took `more/city` from 6.17 to 2.54 frames and `metro` from 6.29 to 6.00, with no seat's stall over 0.06.

All of these lie near one line: a frame of lag costs 0.1 points of stall. **The goal, a lag of 5.2 at the old stall of 0.18, is missed by both.**
The screen's slack is what hid the others' first spikes, whose drops wait for words. Whoever takes the slack away shows them.

Neither is clearly better at equal stall. A fitted delay reaches the lower lag, so parties and the league keep it. The lead stays as a setting: it uploads a tenth less, and it is the only way for a race whose round trips nobody has measured.

## Seats that lost by it

A first trial cost one far seat 6 frames. That was not found again: in the 35 races that the trial was tuned on, no seat lost over 2. In 415 players of the shorter races, three had 2 or 3 frames more with a lead than without, and none more than that.

- The margin for a wait that has yet to be seen was a quarter of the wait *from the foremost position*. So a seat whose frames came only just in time got 8 ms more cushion with a lead than without, which is two frames on a 30 Hz display. A lead now never makes the cushion longer.
- The other two were on Wi-Fi, and had 3 frames more. That is what a spike earns for the rest of a race, and it was not traced further.

## Wrong guesses

- That the lead would beat the fitted delay, as it had in the first trial (5.21 / 0.224 against 5.15 / 0.260, among near wired players). That trial gave promises to the lead alone.
