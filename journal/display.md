# Racing on a display

Our first figures were of a game that woke whenever the session asked. An engine draws when its display says. Ticked at 60 Hz,
`world` stalled 11.7% instead of 0.35%. With the session on a thread of its own and drawn at 60 Hz, `metro` still stalled 0.36%,
because two clocks that are nearly in phase repeat one frame and skip the next. One player's hitch froze everyone.

All figures here are the worst seat's stall in percent, as median / p99, from `skidline sim scenarios/NAME.toml --set
game.display_hz=60`. They are of 24 to 48 races unless it says otherwise, so p99 is the worst of those.

## Two halves

The `Node` talks, and the `Simulation` runs the game. They share nothing, and pass `Feed` and `Feedback` in order. Three things
needed thought.

- **The node never knows just what the game has settled.** So it *releases* a frame only when the race clock has reached it, and
  treats a released frame as settled. Asking first would have cost a refresh for every frame.
- **A load takes two steps.** The node sends the snapshot and releases nothing until the game has answered. Nothing from before
  the load can then be mistaken for something after it, and a hung game has at most one snapshot waiting.
- **A hung game needs no new timer to stop racing.** A node can't sign past a checkpoint whose state it lacks, so it falls silent
  after 1.5 to 3.5 s and is suspended. It leaves once the game has been gone for a second more than the rejoin window. At first only
  beats in which the race moved counted, so a game that hung while its node was cut off kept its seat.

## When to sign

Lag runs from the refresh that read the controls to the refresh that shows them, so at 60 Hz it is a whole number of frames: 7 or
8. Over a run it may average 7.6. The question is how to turn those 1.6 frames into time for inputs to cross.

| | metro | jitter | world | edge | mean lag on edge |
|---|---|---|---|---|---|
| no display | 0 / 0 | 0.06 / 0.14 | 0.41 / 0.56 | 0.28 / 0.41 | 6.43 |
| **A.** sign on the beat | 0 / 0.03 | 0.08 / 0.17 | 0.39 / 0.60 | 1.26 / 2.01 | 7.58 |
| A, with less hysteresis | | | | 0.66 / 1.51 | 7.61 |
| A, with more lag than is allowed | | | | 0.22 / 0.45 | 7.73 |
| **B.** sign at the nearest refresh | 0 / 0.11 | 0.06 / 0.14 | 0.28 / 0.61 | 0.11 / 0.35 | 7.62 |
| B, with less lag | 0 / 0.06 | 0.06 / 0.14 | 0.31 / 0.61 | 0.17 / 0.68 | 7.54 |

A is the commit "Give the lab's racers displays, a second thread or none, and hitches". There the controls wait half a frame for
the beat, which is lag that buys nothing. The cushion can be only 0.55 frames, and `edge` needs 0.7 for its second copies, so two
races in three have a seat whose phase stalls it.

**We chose B,** "Take each beat at the nearest refresh, and keep the picture steady when a cadence gives way". The same lag then
pays for a cushion of a whole frame. The unluckiest pair, a late signer and an early screen, is no better off than in A, but it
takes two unlucky phases instead of one. We found B by accident: `one_thread` has to work this way, and beat two threads.

It costs the node a guess at when the next refresh comes, since a `Transport` can't be woken. It looks 0.4 ms after that, and then
every millisecond, and takes the beat without a refresh when it is 0.6 frames late.

B holds only for a display that is in step: 60, 120, 180 or 240 Hz, near enough. At 75 Hz the beats were early and late by turns.
Peers go by the earliest inputs, so all thought the others ahead, and raced at 60.2 frames a second. Such displays use A, which
is good enough when a refresh is short: 0.03 / 0.06 on `edge` at 144 Hz.

## Which frame to show

The frame is the one in which the race clock lies, less the cushion. Near the edge of a frame, the cadence of one new frame in
each 1/60 s wins, for up to a tenth of a frame. A display that drifts must still slip some time. Skipping a frame costs nothing, but
showing one twice is a stall, and one in a minute is 0.03%.

| on `metro`, 48 to 200 races | | mean lag |
|---|---|---|
| no cushion, a tenth of a frame of hysteresis | 0 / 0.11 | 6.57 |
| no cushion, and the screen may run 0.35 frames ahead | 0 / 0.06 | 6.47 |
| **a cushion of 0.4, and it may run 0.6 ahead of that** | 0 / 0.03 | 6.90 |

That is stall bought with 0.4 frames of lag. The blended picture moves at the speed of time, give or take 2%, so a slip doesn't
show.

## One thread

Nothing runs between refreshes and datagrams have no time of arrival, so a peer knows the others' clocks to about half a frame.

- Taking each beat at the *next* refresh made every peer look late to every other, and all slowed to 59.7 frames a second. The
  nearest refresh has no such bias.
- With a cushion like that of two threads, `edge` had 0.16 / 4.25 in 100 races: a seat whose clock was off chose a lag of 7 when it
  needed 8. Such a game may have a lag of 8 on every seat, so where the margin is small it now always does: 0.03 / 0.20.
- That 0.20 was luck: in 400 races on another seed the p99 was 1.12. Two peers that see each other only at refreshes measure their gap in steps of half a
  frame, so a clock often settles exactly between two refreshes, and the hysteresis keeps whichever it had. A seat could stay 13 ms early for half a race, and
  stall whenever a far peer was 3 ms late. Letting the mean of the gaps break the tie gave 0.53, but a liar can move the mean. A stall is better evidence,
  and costs nothing: after one, the next beat goes to the later of two refreshes that are about as near. The same 400 races have 0.03 / 0.20
  (`skidline sim scenarios/edge.toml --races 400 --seed 5 --set game.display_hz=60 --set game.one_thread=true`).

## What drawn networks found

`smooth` also races networks that are drawn from the seed, with mixed displays and machines that wake late. The first hundred
showed that a game which comes up to 2 ms late flipped between two beats and between two frames. The time of a steady display's
refresh is now estimated, and the game's lateness left out. The median went from 0.08 to 0.04, and the mean from 0.20 to 0.15.

Their tail, 1 to 3%, was the same with no display. It came from links' outages, and mending how jurors wait through those took
p99 from 1.55 to 0.29.

## Presses

The controls were one latched 64-bit value, so a moving stick hid 144 of 248 short presses. Now the game says which bits are
buttons, and readings wait in a queue in which each replaces the last unless that would hide a press. A latch for each bit was the
other choice. It can sign a value that was never read, and keeps only one press of a button through a stall. The queue holds 4
readings while frames are being signed and 32 through a stall, so more than 16 presses in a stall of over a second are lost.

## Wrong guesses

- That the cushion only needed to be sticky. It then stuck on the first inputs of the countdown, which always come late, and gave
  good networks the lag of bad ones.
- That a late input on `beyond` needs the same cushion as with no display. With no refresh that waits for it, and senders up to half
  a frame late, it stalled 9%. Half a frame more made that 0.6%, at a lag of 9.
- That a stall can be counted by refreshes that wanted a frame. The race clock stops in a long one, and a game may not come when
  it is asked. Stalls are now counted by the time since the last new frame, as the figures do.
