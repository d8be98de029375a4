# Showing frames as they are decided

## The problem

A frame is shown at most two frames beyond one that [stands](holders.md), and standing takes a word from over half of the members. Where those are far away, that is most of the lag. Friends may prefer the lag of plain rollback to that guarantee.

## The choice

`Config::finality` has three values, in place of `strict`. With `Eager` the node hands its simulation more guesses: one for each frame that it has decided and raced in, and would not halt before, up to 30, and then the usual two.
Nothing else changes. `Game::settled`, checkpoints, votes and results wait as before, and each peer may choose by itself.

No strike changes a frame up to the halt of a seat that races on. So only a seat that is struck out can have more than `max_rollback` shown frames replaced, short of a fork, and the checker holds it to that. It is outside the promise of a ranked race, so the league's `Called` refuses it.

| lag in frames, in 4 to 7 simulated races at 60 Hz | `Strict` | `Eager` |
|---|--:|--:|
| `world` | 11.1 | 9.8 |
| `jitter` | 11.6 | 11.1 |
| `edge` | 16.0 | 10.5 |

Stall did not rise. A trial had 7.4 to 9 on every network, but a juror then decided on its own verdict. Since [one can be outvoted](drops.md), it needs another's, and two for its own input.

## What failed

- Foreseeing only while the seat was active took the guesses away at once when the roll suspended or removed it. That replaced up to 30 frames which were right. It now goes by each frame.
- To give the game decided frames as settled, as the trial did, would have let a strike undo what it had been told was final.
