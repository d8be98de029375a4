# Model-checking the roll and the rulings

A mistake in verdicts, seals or agreement shows only in a rare order of messages. `crates/model` runs the library's own
`History`, `Roll`, `Lineup`, `Seals` and `Agreement` through such orders. It found two holes.

    cargo test -p skidline-model                                            # 11 s on 2 cores, once built
    cargo test -p skidline-model --test long -- --ignored --show-output

## The models

**The world** has each seat's streams, the log, and for each honest peer a `History` over its own prefixes of them.
Honest seats give verdicts by the witness's one rule. A liar signs any marks, one for each frame, gives any unsigned word,
shows any seal to anyone, and votes for everything. Any stream may be condemned at any time. A cut is ruled as soon as a
quorum would accept it, with or without waiting for the others' seals. A seat may crash, or come back as a new life.

- **The search** covers every run over one frame. To stay small it gives a peer only streams that it is waiting for,
  has everyone learn of a ruling at once, and keeps to the shortest deadline.
- **The walk** is seeded, covers ten frames, and takes none of those shortcuts. Only it meets halts and readmissions.

For deadlock, each state of a search, and the end of each walk, is run on with the liar silent and all that the living
hold delivered. Streams are then condemned only by a quorum's complaints. Everyone must come through the next 2 frames,
or 35 after a walk.

**The vote** checks what the world takes for granted: that one ruling is decided, with a liar who votes both ways.

`claims.rs` has the claims. Each test also names what must come about in some run, such as a peer left out of a cut.

## Holes found

Both are mended (`seals.md`).

1. **A peer that goes on trust never complains of the juror that the others are stuck on.** Seat 0 is firm and late,
   seat 1 lacks its input, and seat 2 dies before its verdict. Seat 1 is stuck on seat 2. Seat 0 goes on, and suspends
   seat 2 in its own history. One complaint is no quorum, so the race stands for good. The complaint has to name the
   term and the checkpoint of the frame that is in doubt.
2. **A new life can vote for a cut that undoes a quorum which its last life was in.** Seats 0 and 2 of three decide a
   frame with seat 0's input. Seat 2 restarts and seals what it now holds, and with seat 1 it cuts that input off. Four
   seats need a liar for it. Then two quorums share only the liar and the seat that restarted.

## What is covered

These counts were taken with both holes mended: a peer in doubt complains of its jurors, and a new life first catches up
with a quorum of the others. Walks count steps, and searches distinct states.

| case | seats | states |
|---|---|---|
| one ruling, in 2 / 3 / 2 rounds | 4 / 4 / 5 | 9,129 / 279,267 / 68,769 |
| the start, with a restart that votes twice | 4 | 27,610 |
| a late input and a lying juror, without / with unsigned words | 4 | 10,498 / 189,908 |
| two late inputs, one of them firm | 3 | 27,225 |
| a late input, and a cut of its seat / a juror / both | 3 | 40,558 / 26,710 / 326,974 |
| a late input and a cut, with the liar as its owner / a juror | 4 | 589,347 / 252,120 |
| a juror dies while a firm seat goes on trust | 3 | 1,476 |
| a juror restarts, and the late seat is cut | 3 | 40,395 |
| a late liar is cut and a juror restarts, for the quorum's claim alone | 4 | 2,222,455 |
| 20,000 / 30,000 / 8,000 / 9,000 walks | 3 / 4 / 5 / 8 | 1.4 / 3.4 / 1.4 / 3.5 million |

A search of five seats with a late liar did not finish in 100 s, so only walks cover the roll from five seats up.

## Can it fail?

The library has no switch that weakens it. `build.rs` writes a copy of its source that has, and `tests/mutants.rs` builds
the same models over that. Each damage must break its claim, in a check that passes without it.

| damage | claim broken |
|---|---|
| no lock; a smaller quorum; the ordinary quorum at the start | `OneRuling` |
| a verdict beyond a cut reads as "lacked", or as an abstention | `HadCounts` |
| a peer uses cells beyond its seal; the cut is at the lowest seal | `SealersStand` |
| one "lacked" is enough; a juror settles what it said it lacked | `OneRoll` |
| a left-out peer doesn't look back; trust is never checked | `OneRoll` |
| a seal counts though nobody holds that much; nobody is resumed | `NoDeadlock` |

## Not covered

- The session and the witness. `peer.rs`, `log.rs` and `calm.rs` copy how they sign, seal, complain and vote, and must
  be kept in step with them. The simulator's search for faults has to check the originals.
- Snapshots and checkpoints. A new life replays from the start, and a peer that goes back signs on instead of
  rejoining. A quorum is of lives that exist together, so a vote that outlives its signer is not counted.
- Budgets, windows and divergence, which take hundreds of frames, and the log's records of removals.
- Cells up to a cut that are lost with all of its voters.
- Deadlock within one ruling, signatures, real timers, a second restart and a second liar.
