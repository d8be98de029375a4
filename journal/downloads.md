# A screen that follows a queue

The cushion stopped at 208 ms. Behind a download, or a round trip of 400 ms, frames come later than that, so the screen skipped ahead and stalled again, up to 260 times in a race. Downloads were a third of the population's worst hundredth.

## One rule for both

A stall leaves the screen where it is. It skips ahead only once it is six frames behind the **newest** wait. After a spike the newest frame is in time, so it skips as it did. Behind a queue or far away it is not, so the screen stays, and doesn't ease back either.

Three smaller things go with it.

- A stall puts the screen back by the frames that it lacks. It was a frame for each refresh, which at 144 Hz is 2.4 for each that was lacked.
- Waits of over 110 ms behind a full downlink are not remembered, so the lag ends with the download.
- At 600 ms no wait has been measured when the countdown ends. The first cushion then goes by the second longest round trip.

## Measured

Seed 7. Each cell is the mean stall in per cent, and the mean of the players' median lags in frames.

| | `more/download`, its owner, 3 races | 20 owners of a download behind 200 ms or more, in the population | round trips of 400 ms | of 600 ms (`more/satellite`) |
|---|---|---|---|---|
| before | 5.0, 21 | 2.77, 9.5 | 9.1, 23.9 | 10.8, 36 |
| the rule | 1.06, 22 | 0.64, 9.0 | 0.05, 24.9 | 2.5, 37 |
| and a download's waits are not remembered | 1.07, 10 | 0.64, 8.6 | | |
| and back by the frames lacked | 1.07, 10 | 0.61, 8.5 | 0.05, 24.9 | |
| and a first cushion from the round trips | | | | 0.03, 37 |

The queue of `more/download` is 1.2% of its race, so that is one stall. In 70 races of 30 s, everyone's stall went from 0.57 to 0.47%, and from 9.3 to 4.6% at p99, at the same lag.

In 800 races of seed 1, with the juries and the thin lines too, everyone's stall at p99 went from 4.61 to 2.99%, for a goal of 2.8. On seed 9300611 it went from 6.27 to 4.91.

By themselves, the screen's changes (`bdc34aaf`, against `34e85cc2`) take that figure on seed 1 from 4.61 to 2.91%. So all of that gain is theirs, and the goal is still missed. Everyone's lag goes from 7.645 to 7.653, and each loses 8.16 inputs as before.

## As processes

`skidline race`, one race of 20 s on each of the seeds 6300411 to 6300413, on 32 idle cores, before and after by turns. Each cell is the worst seat's stall in per cent in each race, and its median lag. Every promise held.

| | `more/download`, its owner | `more/satellite` at 400 ms | at 600 ms | `world` at 60 Hz, with [12 ms of physics](slow-games.md) |
|---|---|---|---|---|
| `34e85cc2` | 2.76, 1.76, 1.59; 21 to 22 | 16.0, 11.6, 14.0; 24 | 14.9, 12.5, 15.2; 36 | 62.6, 63.6, 61.0; 14 to 15 |
| `bdc34aaf` | 1.10, 1.10, 1.18; 10 | 0.09, 0.08, 0.08; 25 | 0.08, 0.09, 0.08; 37 | 0.84, 0.76, 0.76; 14 to 15 |

A cost of drawing was not run as processes. On a machine with eight runnable threads for each core, which woke peers 9 ms late, three races each had a median of 2.0% for the download's owner and 3.0% at 600 ms.

## What failed

- To forget every wait behind a full downlink cost a stall after a route had grown by 70 ms. Hence the 110 ms.
- A first cushion that was set in the countdown's last beat came too late for half of the displays, which had shown frame 0 by then.
- A first trial raised the cap to 500 ms. That mended 400 ms, and left 3.5% at 600, from a freeze at the start.

## Left as it is

A queue of 800 ms still puts its player out. A duel's clock waits for the rival, so a download slows both players. `downlink-stays-full` still fails: it is of when a seat signs, not of its screen.

## A seat that comes back

A longer cushion let a seat take the waits of its own catching up for usual ones. Two seconds after its return it still had 6 or 7 frames more lag: in 1 race of 20 of `back-among-twelve-with-jitter`, and in 2 of 4 with a restart among twelve at 133 ms, for none before.
While a seat is out, a wait of over 110 ms is now covered and not remembered, like a download's. That mended the first race, on 40 seeds. A new process needs its first peaks, so those count as 208 ms at most, as they once did. That mended the second, on the table's seed.
But it also changed the cushion of a seat that was still out, and `put-out-once-at-180-ms` then stayed out too long on 1 seed of 20. So the waits are now taken as before while a seat is out, and forgotten in the same way when it is back. Both rows then pass on their 20 seeds, which is weak evidence for faults this rare.
