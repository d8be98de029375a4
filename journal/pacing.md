# Keeping eight clocks in step

On `edge` an error of 8 ms between two clocks is a stall in every frame. GGPO and GGRS average a frame advantage that
the other side reports, in whole frames, and leave it to the game to sleep.

## What we do

A seat's phase is the earliest that its signed inputs have arrived in the last 0.8 s, less half the round trip. The
clock closes a forty-eighth of the gap to the median in each beat, and jumps if a majority of all seats shows it to be
more than 25 ms out.

- **The round trip is the sum of two one-way minima**, as in LEDBAT, not the minimum of sums. With 116 ms of jitter the
  least of 50 round trips is about 20 ms too long while the least arrival is only 2 ms late, so every peer would think
  the others ahead, and all would speed up for ever. This was worked out on paper and not measured.
- **The streams begin 90 frames before the race.** Countdown inputs are signed and sent like any other, so the same
  code lines the clocks up, judges the links and notices a death before frame 0. `metro` has no stall at the start.
- **A long gap between two calls is left out of the session's time.** A pause and a clock jump look the same from
  inside. Neither runs out a timeout, and a peer that really was paused finds itself behind and catches up.

## Wrong guesses

- **That the median is enough.** On `scenarios/more/asymmetric.toml` each region sees one other ahead and one behind, so
  the median is its own clock wherever that is. The regions stayed as they happened to start, and in 12 of 24 races the
  median lag was over 6.5. Adding a pull toward the mean cured it: 0 of 24, and p99 stall from 1.48% to 0.03%. Liars can
  move a mean, so the pull is capped at 0.15% of a frame in each beat.
- **That a jump to the median is safe.** After a freeze only some seats have been heard again, and three liars were the
  median of those (`liars.md`).
- **That a returning peer's clock is good enough to name its frame.** It is set by the slowest stream at first, and was
  up to 20 frames behind. In 1 to 2% of rejoins the frame had nearly gone by when the request arrived, the vote split,
  and everyone froze for up to 860 ms on their promise. The offer now also goes by what the middle peer reports, and a
  round that is hopelessly split is given up at once.
- **That a jump should need more than half of the seats.** Two groups of four never have that, so on `edge` they could
  start 30 ms apart, and after a partition one race in six stalled for the rest of its length. The median of all eight,
  with those not heard counted as in step, is still within the honest range.
