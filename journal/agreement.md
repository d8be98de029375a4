# Agreement: Malachite's driver, or our own?

> The agreement is still in use, but it no longer suspends, readmits or removes anyone. The roll does that
> ([roll.md](roll.md)), and the log records it. Against two liars or more it now also uses time
> ([waiting-for-dissent.md](waiting-for-dissent.md)).

Every ruling must be agreed by 5 of 8, through loss, crashes and one liar, often while every screen is frozen.
Consensus is easy to get wrong, so a library was the first choice: `arc-malachitebft-core-driver` 0.8.2, which is
Tendermint with no I/O and takes any threshold.

**Choice: our own module, narrowly.** Malachite did everything the protocol asks, once glued. But its state can't be
model-checked as it is, and the glue is bigger than the module it would save.

## The trial

Commit `9f20f68`, `cargo run --release` in `trials/malachite` (deleted since). Eight drivers in memory, on virtual time,
133 ms one way. Each resends all its messages every 17 ms, and datagrams are lost independently. Timeouts are 300 ms to
propose and 150 ms for each vote. No signatures. No run decided two values.

### Loss and dead proposers

Milliseconds until the last live peer decides: median (worst) of 200 seeds. All 3,600 runs decided.

| | first round | no loss | 5% | 20% |
|---|---|---|---|---|
| 8 alive | proposer | 399 | 399 (416) | 416 (433) |
| | none | 266 | 266 (266) | 266 (283) |
| first proposer dead | proposer | 1,115 | 1,115 (1,132) | 1,132 (1,166) |
| | none | 266 | 266 (283) | 283 (300) |
| first three dead | proposer | 2,547 | 2,615 (2,700) | 2,717 (2,853) |
| | none | 266 | 283 (334) | 317 (385) |

A proposer makes three crossings, and each dead one adds 716 ms. With none, each peer computes the ruling from the
seals and prevotes it at once: two crossings, whoever is dead.

That looked like a reason against Malachite, and is not. The driver checks no signatures, so each peer can hand it a
made-up proposal "from" round 0's proposer: about five lines. If one or three peers compute another ruling, they decide
at 399 ms; a four-four split decides in round 1, at 965 ms. The first attempt left such a minority undecided for good,
because votes only name a value: a peer that decides must also send the ruling itself.

### A double voter

Five honest peers, two dead. One honest peer can't accept round 0's proposal. The liar completes the polka (a quorum of
prevotes) at one peer only, prevotes nil to the rest, and falls silent. Each proposer has a different ruling.

| glue | the doubter accepts fresh proposals | outcome |
|---|---|---|
| none | from 400 ms | no decision in 30 s |
| every vote relayed | from 400 ms | no decision in 30 s |
| the polka sent whole with the re-proposal | from 400 ms | 6,042 ms, round 8 |
| the same | never | no decision in 30 s |
| the same, proposals held back, a polka overrides doubts | never | 6,710 ms, round 8 |

Relaying fails because the driver counts only a validator's first vote. Round 8 is the locked peer's next turn to propose.

### Acceptable 50 ms later

Five alive, so every vote is needed. The driver takes a proposal as valid or invalid, with no "not yet". Calling it
invalid, then valid, costs a round: 1,098 ms. Holding it back outside the driver until it is acceptable takes 449 ms.

### Memory

One validator's votes for a million rounds grew the process by **1.48 GiB**. With one check in the glue, ignoring votes
more than 8 rounds ahead, it grew by 64 KiB. (A peer further behind than that then needs another way to catch up, which
the trial didn't build.)

### Model checking

`Driver` is neither `Clone`, `Hash` nor `PartialEq` (probed at compile time), and `stateright` needs such a state. From
its source: the lock is in a private field with no setter, so checking that the model finds the bug once the lock is
removed would take a patched copy of the crate. The quorum is a parameter, and easy to lower.

The model's state could be the list of inputs, replayed into a new driver at each step. That was not tried: orders of
delivery that reach the same state would no longer merge, and the search depends on that.

### Size

357 lines of glue: 184 of trait implementations, and 173 of timers, resending, polkas and judging, some of them the
trial's switches. Signatures, encoding and commit certificates would come on top, as they do for our own module.
15 crates that the library didn't otherwise need, `tracing` and `multihash` among them.

## Why our own

Each hang above, and the memory, was cured in the glue. So the parts most likely to be wrong are ours either way, and
with the driver inside them they can't be model-checked. A pure module of about 250 lines can be the model's state.

What we give up is real: Malachite's locking rules have had far more scrutiny than ours will. So the choice stands only
with a model check of the real module that fails when the quorum is lowered or the lock removed. If `Driver` becomes
`Clone + Hash + Eq`, look again. Our module was not run in this trial, and nothing here says that it is faster.

What the trial asks of any engine:

- No proposer in round 0.
- Send polkas whole, and count one even if a signer was seen to vote otherwise.
- A polka overrides a voter's own observations. Until there is one, doubt means waiting, not voting nil.
- A decision travels with its value.
- Bound what is kept of each voter.
