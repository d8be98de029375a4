# Replays and the report

## Getting the signed inputs out of a session

A session forgets claims 15 s after settling them, and a peer has 0.7% of a core for everything.

| option | why not, or why |
|---|---|
| An event for each claim as it is taken in | Not built. Every session would pay, recorded or not, and a chain's newest link changes on almost every frame. |
| Handing claims out as they are forgotten | Not built. It needs a buffer that grows if nobody empties it, and a killed peer would lose 15 s. |
| **The host pulls**, and a cursor for each seat walks the claims that the streams keep anyway | Nothing is stored, nothing in the protocol is touched, and a session that is never asked does no work. Runs overlap, so the cursor takes whichever reaches furthest and skips the rest. A killed peer loses at most 2 s. |

Measured with callgrind on one 60 s `world` race, seed 1, in the dev profile:

| | instructions |
|---|---|
| `sim`, before replays and `wait` lines | 9,245.6 M |
| `sim`, after | 9,247.5 M (+0.02%) |
| recording, for all eight seats with `--out` | 97.5 M, or 1.1% of what the peers spend in `tick` and `receive` |

A seat's file had 642 claims in 287 kB, beside a trace of 933 kB. Checking the race from all eight files took 0.1 s. JSON lines
are several times the wire's size, but can be appended to after a torn line and read by anything.

Of 150 races that `search` drew (seed 5), all 131 that had a result were confirmed from their folders, 8 of them void.

## Binding the rules

The start ruling used to cover only the settings and the starting state. That isn't enough to run a race again: the karts'
length enters that state only as a position on the lap. So `Game::rules` is now hashed with them, and the file's header is that
hash's whole preimage. It includes the state's hash, so the header is proved before any game is made from it.

## What a replay can't show

- One signature covers up to 64 frames, so a lone file may only narrow a change to one claim. Any second file gives the frame.
- A seat can sign other inputs afterwards. The last state then differs and the replay is rejected, but only a second file names the
  frame and seat. Checkpoint certificates in the file would narrow it to 2 s; they are not there.
- A void race has no agreed last frame, so cutting the end off its replay goes unnoticed.

## Saying why a screen froze

Traces had gaps between `show`s but not their cause, and guessing it from the faults says nothing about a plain bad network. So the
racer writes a `wait` line with the seats whose inputs the next frame lacks.

- The first version wrote it while the status was `Stalled`. In those 150 random races, 83 of 846 answers then fell through to
  "probably woken late", which can't happen in a simulator: a screen also stands still while the status is something else. Going by
  the time since the last `show` left 2 of 870.
- A seat with a Wi-Fi spike waits for whoever is furthest away, which reads as their fault. The first cure, "most others have a `wait`
  that names this seat", blamed the far seat too, because a lost packet or two is enough to be named. Now most others must have
  frozen for this seat alone.

The page is drawn in Rust with `maud`, which escapes by default, and has no script, so its policy can forbid them all. Links and
tooltips do what little interaction there is. Short stalls and rollbacks are merged by column and every list has a ceiling: the 150
random races made 202 kB, and the largest of them alone 58 kB.
