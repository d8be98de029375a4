# The button through a stall: keep to the race clock, or stop with the screen?

> The clock still runs on through a stall, now for 60 frames. Lateness is now judged by verdicts
> ([verdicts.md](verdicts.md)), and no peer seals alone ([seals.md](seals.md)).

In GGPO and GGRS a peer that waits for an input also stops sending its own. On a link with no margin that makes the
other side wait in turn, so one lost packet goes round and round. We knew from GGRS's figures: 7% stall on `world`,
where only about 3% of frames have a late input.

## The two designs

**Stop with the screen** (commit `72af09f`). The race clock never gets more than the rollback bound past the slowest
stream. **Keep to the clock** (what we ship). The clock, and the signing of the button, run on for up to 40 frames;
the screen skips what it missed when the inputs come.

`skidline sim scenarios/NAME.toml --races 48 --seed 7`, stall of the worst seat, median / p99:

| | stop with the screen | keep to the clock |
|---|---|---|
| world | 8.40 / 9.02% | 0.28 / 0.67% |
| edge | 11.56 / 11.74% | 0.28 / 0.39% |
| jitter | 0.89 / 3.03% | 0.06 / 0.14% |
| beyond | 24.4 / 24.7% | 1.2 / 2.1% (32 races, seed 1) |
| wifi | 0.97 / 2.27% | 0.81 / 2.51% (300 races, seed 11) |

Both columns have every other measure of `redundancy.md` and `cushion.md`. Those buy nothing if stalls echo: stopped,
we are no better than GGRS. The loser is a little worse than it need be, because a clock that stops forgets what it
knew of the others' phases; and it never suspends anyone, because lateness is counted on the clock.

## What it costs

During a stall the player steers blind, and the frames that were missed are skipped. Skip therefore equals stall. That
is why the lead is bounded: after a partition of 25 s nobody wants 1,500 frames of blind racing. Forty frames covers
the whole freeze when someone drops (22 frames on `world`), so an ordinary dropout never stops the clock, and the peers
don't have to find each other's phase again afterwards.

## What it gave for free

- **Lateness needs no timers.** A seat that is only waiting for someone else has signed 40 frames further than the seat
  it waits for, so it never looks late. "Lost" is just a number of frames between the clock and a stream.
- **A lag switch aimed at one victim doesn't make the victim late** for anyone else.
- **A peer that seals alone freezes only its own screen.** Its inputs keep flowing.

## A wrong guess

We expected to need a jitter buffer that stays a frame behind after each stall. With the echo gone, stalls are so rare
and so far apart that it would only have added lag. It was not built.
