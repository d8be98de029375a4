# Model-checking the rulings and the shortcut

Agreement is our own code (`agreement.md`), and the shortcut lets a peer settle frames before any vote. A mistake in
either shows only in a rare order of messages. `crates/model` runs the library's own `Court`, `Agreement` and `Seals`
under `stateright`, for one ruling at a time. It found four bugs.

    cargo test -p skidline-model                                            # 4 s on 2 cores, once built
    cargo test -p skidline-model --test long -- --ignored --show-output     # 38 s on 8 busy cores

## Two models

**The search** is exhaustive. Its state is what has been said, not who has heard it. For each step a peer's court is
rebuilt from its own words and any selection of the others', then asked under every setting of its timers. That
covers loss, delay, reordering and crashes, and even lets a peer forget what it heard. The liar's ballots are not
stored: any polka or decision that its vote could complete counts as made.

**The walk** is literal and sampled: courts persist, messages arrive singly, peers crash, and a round opens only when a
quorum gives up the last. It reaches eight seats, and doesn't rest on the search's abstraction.

The usual model, with each peer's court and each message in flight as the state, was not tried exhaustively. Every
order of hearing would be a state of its own.

Both check the claims in `claims.rs`. For deadlock, each state (or the end of each walk) is run on with the liar
silent, every message delivered and every timer expiring. A ruling must then come before each seat has led a round.

## What was covered

At commit `4685e21`. Every case has one liar, and two frames where frames matter. "Silent" means that the seat in
question says nothing; otherwise it votes too.

| case | seats | rounds | distinct states |
|---|---|---|---|
| two rival rulings | 4 / 4 / 5 | 2 / 3 / 2 | 15,546 / 508,814 / 127,683 |
| the start, with a restart that votes twice | 4 / 5 | 2 / 1 | 26,209 / 2,277 |
| seals, the liar signing anything | 4 / 4 silent | 1 / 2 | 15,872 / 5,148 |
| the shortcut | 4 / 4 silent / 5 silent | 1 / 2 / 1 | 72,870 / 18,203 / 26,162 |
| the shortcut, with patience exhausted | 4 | 1 | 81,550 |
| a readmission against a removal | 4 / 5 silent | 2 | 75,592 / 11,986 |

Seven walks of three rounds took 2 million states each, repeats included: six at eight seats, one at six.

Two searches did not finish in 40 s and were left out: the start at five seats in two rounds, and the shortcut at six.
The second matters. Below six seats every quorum needs every remaining seal, so **the rule about how many seals are at
the highest frame is tested only by the walk**.

## Bugs found

1. **A release could be decided before the start.** One early vote in the lobby left the others "stranded", and they
   agreed on a release as the first entry of the log. Now the docket must accept a release. Fixed in `e3fe8f5`.
2. **A liar could undo the shortcut and leave no proof.** It showed one peer a seal, and the others a *late* seal with a
   higher frame. No honest peer signs both, but the pair didn't count as a contradiction. Fixed in `00564ed`.
3. **A restart could deadlock the start.** The new life was relayed its old life's precommit and took it for its own
   lock, without the polka that would bring the others round. A lock now needs its polka. Fixed in `cfdc9d1`.
4. **A blackout could undo everyone at once.** All take the shortcut, the votes are held up for over 3 s, all give up
   and release. We had accepted that an undone peer rejoins, but here nobody is left to rejoin from. Now a peer with
   every seal in hand never gives up, and one that has voted otherwise takes no shortcut. So fewer than a quorum can be
   undone. Fixed in `219ad7c`.

The first two were suspected on reading and confirmed by the search, and the last was suspected and given a claim of
its own. The third was a surprise. The cases that found them are all in `cargo test`.

## What the shortcut promises

If `Court::foregone` gives cuts, the ruling is that suspension or a void, with two exceptions. Tests show that both are real.

- A liar signs contradictory stances, which is proof against it.
- Voters that never saw all the seals exhaust their patience. Fewer than a quorum are then undone.

So frames settled on the shortcut are not final until the ruling, and nothing should be certified on them before it.

## Can it fail?

The library has no switch that weakens it. `build.rs` copies its source with one rule taken out, and the same models
are compiled over each copy. Counts are of states seen when the check stopped; a search's vary a little with its threads.

| damage | claim broken | states |
|---|---|---|
| quorum lowered by one | one ruling | 57 (4 seats), 184 (5), 33,273 (walk, 8) |
| the same | no checkpoint past a cut; no quorum unaware | 103; 113 |
| no lock | one ruling | 619 (4 seats), 7,309 (walk, 8) |
| the ordinary quorum at the start | one ruling | 5,076 |
| a new life votes before it is admitted | one ruling | 6,387 |
| no promise | no quorum unaware | 964 |
| cut at the lowest seal | counted seals are covered | 43 |
| no release for the stranded | no deadlock | 16 |
| one seal at the highest frame is enough | foregone holds | 274,723 (walk, 6) |
| a bound peer accepts, or wishes for, other rulings | foregone holds | 17,138; 9,535 (walks, 4) |
| a peer with every seal gives up | no quorum undone | 1,647 |

The first walk drew timers evenly, and in 30,000 states at eight seats the shortcut sometimes never came about: someone
always lost patience first, we think. The `sometimes` claim caught that. Each run now draws its own odds.

## Not covered

- More than one ruling in a row. A new life before its readmission is a silent seat.
- The session. The model assumes that it settles nothing past its seal or promise, gates motions as `senses.rs` does,
  and passes on stances and polkas. The simulator's search for faults has to check that.
- Signatures, real timers, and more than one liar.
