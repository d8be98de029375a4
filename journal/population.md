# The population that designs are compared on

**The problem.** Each scenario has one kind of trouble, and a design that wins one often loses another. Releasing frames on holders cuts lag on `world`, and
dropping on a quorum cuts the freeze for two gaps, but the two don't add. Nothing said which matters more to players.

**What was tried.** First three Python scripts: one wrote scenario files, one ran `skidline sim` on each and parsed its traces, and one summed them up. They took about 5 s of
CPU for each race, mostly in writing and reading JSON. They are now `skidline population`, which draws the same distributions in the lab and takes each player's figures
from the record in memory: 1.6 s for each race.

The two agree, on different draws of 800 races of 60 s. Both are of `96d1da74`'s rules.

| | scripts | command, seed 1 |
|---|--:|--:|
| mean lag: wired; everyone | 7.9; 8.0 | 7.81; 7.98 |
| wired players' stall at p99 | 2.1% | 1.79% |
| frozen for over 250 ms: wired; everyone | 4.4; 13.6% | 4.54; 11.18% |
| inputs lost by each | 8.7 and 10.6, in two smaller runs | 8.48 |

The command leaves out what the scripts guessed at, the cause of each freeze. `skidline report` tells that for any one race.
By the scripts, of 715 frozen players in 800 races of 90 s, 220 were frozen by their own poor Wi-Fi, 140 by two others' troubles at once, and 91 by their own cellular line.

**Every share is an assumption.** Nobody has measured real players. Compare two designs on the same seed, and don't quote a figure as a forecast.
Freezes hit several players of a race at once, so with 200 races the shares of frozen players are rough.

## Figures that were wrong

- Stall counted gaps in sixtieths of a second. A perfect network so scored 25% at 75 Hz, where every fourth frame waits for a second refresh, and 50% at 30 Hz.
  Now a gap that the display forces counts for nothing, and a slow display is counted in its own refreshes. At 60 and 144 Hz the figure is as it was.
- Taking the forced gap off every gap was the first idea. It halves the count of single missed frames at 144 Hz, so it would have flattered us.
  At 75 Hz some single missed frames can't be told from the cadence, and are not counted.
- A seat that a fault names was in no figure of stall or lag. That hid a lag of 18 frames for 12 s after a rejoin. It now has `faulted_stall_percent`, `faulted_lag_frames` and `returned_lag_frames`.

## The second population

The first has no uplink under 600 kbit/s, no line that two really share, no game that takes over 3 ms, and nobody who has raced before. So it showed nothing of the cliffs, and no gain for mending them.
Changing its draws would have left no figure to compare with. `--strained` and `--remembered` change a drawn race with dice of their own, and each can be measured by itself. Their shares are assumptions too, and the strained ones are high on purpose.

What a record says is drawn, and not measured: racing five earlier races for each player would take six times as long. The first trial had it right about every poor line, which no record can be.
