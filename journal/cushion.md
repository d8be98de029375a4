# When in a frame to show it

> This is about a game that is woken whenever the session asks. For a display, see [display.md](display.md).
> How large the cushion is has since changed: [rare-waits.md](rare-waits.md).

Six frames of delay and two of rollback are 133.3 ms. `edge` has links of 133 ms, and a home uplink takes about 1 ms to
send each datagram, so with seven peers some inputs are always a little late. The first version already let a refresh
wait 7.3 ms for them. It stalled 3.1% on `world` and 8.0% on `edge`, and on `beyond` the median lag was 8.4 frames.

## Options

`skidline sim scenarios/NAME.toml --races 32`, median stall (median lag in frames):

| | metro | jitter | world | edge | beyond |
|---|---|---|---|---|---|
| show at the beat, wait up to 7.3 ms (`ff8473f`) | 0 (6.00) | 0.42% (6.00) | 3.10% (6.00) | 8.04% (6.33) | 15.2% (8.44) |
| a cushion, then wait up to 7.9 ms (`22e7532`) | 0 (6.00) | 0.17% (6.43) | 1.45% (6.43) | 7.76% (6.43) | 8.5% (7.90) |

The **cushion** is how long after its beat a frame is shown. Each peer picks its own, from when the last 120 frames'
inputs really came:

- none, if four in five came 42 ms early or more;
- 7.2 ms if they come closer than that;
- up to 31.5 ms if most come too late even for that, where the lag would be high anyway and a steady lag is better than
  a ragged one;
- up to 100 ms if most would miss that too (`fault-search.md` says why);
- the next size up whenever inputs miss one twice a second ([budgets.md](budgets.md#bursts-from-the-edge-of-the-map)).

It changes by a quarter of a millisecond a beat, which can't be seen.

## This is stall bought with lag

It is 0.43 of a frame, inside the 6.5 that the figures allow, and paid only on networks that need it. On `edge` it did
nothing by itself, since a lost packet's successor is still a whole frame late. What it buys there is room on the line:
a second datagram (`redundancy.md`) can't be out in time without it.

## The physics runs before the cushion

The obvious way is to sleep through the cushion and then simulate. With 2 ms of physics that makes the lag 6.55. So
the frame is simulated at the beat and only shown later. On `scenarios/more/slow-laptops.toml`, with up to 4 ms a
frame, the median lag is the same 6.43.
