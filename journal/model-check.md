# Model-checking the roll, the agreement, strikes and certificates

A mistake in these shows only in a rare order of messages. `crates/model` runs the library's own `History`, `Roll`, `Lineup`, `Log`,
`Agreement`, `Halts` and `Checkpoints` through such orders, with time and with up to three liars. It was written from the code and
not from the argument in `docs/argument.md`, so that it could disagree with both.

    cargo test -p skidline-model                                                       # under a minute of one core, once built
    cargo test -p skidline-model --test long --test mutants -- --ignored --show-output # 30 minutes of one core, and spreads over many

## The models

Four have no clocks, so what they show holds on any network, against one liar.

- **The search** covers every run over one frame: late inputs, verdicts, a naming at any time, halts, a strike, a crash
  and a restart. A ruling is made as soon as a quorum would accept it. Each state is then run on with the liar silent, and must come through.
- **The walk** is the same world, seeded, over ten frames and up to eight seats.
- **The vote** covers every run of one ruling for a few rounds. Every wait is over at once, and a voter may forget what it heard.
- **The turn** covers every order of four halts at one peer, in 93,620 runs. That peer may halt again, earlier, as after a snapshot, and the log may have named a frame
  beyond every halt, as a record can. It must propose a strike just if the halts that it was sent allow one.

One more without clocks, **`release`**, has when a frame goes to the game, with restarts, removals, forks and any minority of liars. It runs today's rule and those that are to come,
and [holders](holders.md#the-model) describes it and has its runs and mutants.

**`fork`** runs the library's `Loose` and `Streams` for two witnesses of a seat that is out. It covers each way to come by a cell (in its stream, or 1 or 12 s late), a fetch or a crash soon or long after, and the loss of what each sends first.
Two cells must make a proof, and one cell in two claims none. It copies what a node does with a claim, and takes it that a crashed witness's stream had reached the replay.

Three have clocks, and are sampled. A tick is Δ/3. Timely lines take from nothing to Δ, in any order, and the others any time at all.
So a one-way delay of 133 ms is covered, even through a relay, in steps of 125 ms. A frame takes a tick, so nothing here says what lag that costs.
Liars see everything and deliver at once. They choose whom each seat hears, apart from the timely, and how near a quorum seems.

- **`agree`** looks for two entries that *could be assembled*. Voters also give up at will. In a quarter of the runs polkas are held
  for Δ/3 as the library holds them, on lines that are quicker by as much.
- **`decide`** uses the library's timers, and demands that every timely voter decides while `is_promising`.
- **`race`** has streams, complaints, halts, strikes, resumptions and checkpoints, with a frame to a tick. Liars drip cells, agree with whatever
  a seat has decided, sign any halt to anyone, and can have any honest seat complain of any other. Half of the runs use the real agreement.
  In the rest a ruling is made the moment that enough honest seats would accept it, and the liars choose which.

  As at a node, a seat signs nothing far beyond a checkpoint that its game has not come to, and gives its word and halts only where it may sign its verdicts.

  With `Field::settling` a game is given a frame as at a node: only when half of the members have said that they decided it alike, by the library's `Accord`.
  Without it a game is given all that is decided. The rules of strikes and certificates hold even so, and far more runs then put them to the test.

Two run the library's `Line` and `Witness` a frame at a time, for the extra delay. The walk and `race` can also give honest seats one, and deadlines of 0.

- **`impose`** puts every honest seat on a good line, of up to 133 ms one way. Liars choose their streams, acknowledgements, round trips and marks, and can have anyone blamed or struck.
  No honest seat may take a delay, be put on probation or lose an input.
- **`declare`** shows a juror one cheater's stream with and without the delays that it declares. They may buy it no later deadline than lateness would.

`claims.rs` has the claims. Each test also names what must come about in some run, such as a certificate that a strike voids.

## Holes found

Each is mended. The first two needed a seat that took its own input on trust, which none does any longer.

1. **A halt that was of no use was dropped for good.** The liar tells A "halt 7" and B "halt 3". A has halted at 7 itself, so it drops
   the 3 that B passes on. Then A gives up frame 7, which it had on trust, and now needs the 3. B has no complaint, so the race stands.
   Any earlier halt is news now. The rule had been meant to bound a liar's traffic, but a liar could count down from far ahead anyway.
2. **A `Resume` could name a frame that nobody would ever be sure of.** Among three members the liar and one honest seat ruled it at a frame
   which that seat had on trust. No strike may come before a ruling, so none was possible again. It now waits as a `Record` does.
3. **A string of polkas kept the first from being passed on.** Each replaced the last and began the wait of Δ/3 afresh, so liars could make a
   seat on good lines untimely. This was found by reading, while copying the hold into the model. Its test is in `network/gossip/tests.rs`.
4. **Among three, five or seven, liars could give a rival an extra delay.** A seat that was in debt or suspended went by the middle one of its links, and there half
   of the others can be liars who claim to be far. It goes by the nearer of the two middle ones now. This was found while writing `impose`, and the old rule is a mutant.

The models of seals and cuts had found two, and their cures still stand (`seals.md`). A peer that goes on trust must complain of the juror that the
others are stuck on, and a new life must catch up before it votes.

The first hole was guessed from the code, and over 100,000 runs then missed it. Lies at random undo each other: a liar that goes on signing halts soon signs one
that frees the race. It took liars that stop for good, that never help to name their own, and that strike once at a quiet race.

Two alarms were the model's own. It complained only of the seats that a peer was waiting for, and stuck: peers that each trust their own input
wait for different liars, and no liar gets a quorum. The library complains of every silent seat, which had looked like a mere saving of time.
And the claim that a strike undoes nothing of an unstruck seat was too strong, as the next section says.

## What is claimed, and what is not

- **A settled frame is final.** No two honest games are given one frame differently, on any network, with one liar from four seats up and none among three.
  With more liars it takes those and the seats that are out of the race to be over half of the members. A peer that lags may still load a snapshot
  for a strike that left its frames as they were.
- A strike undoes nothing that a timely *racing* seat has decided before it halted.
- Four liars of eight get two entries within 43 runs, and two liars on a bad network within 432. Both are beyond the table, and both are tests.
- Two liars and an outage no longer stop the log. Each side could be locked on its own polka of one round, with the other's too late to back anything.
  A late rival now backs a value once more have since prevoted it, or signed both polkas, than can be faulty. Without that rule the log stops within
  1,657 runs, and with one voucher fewer it forks within 15.
- An outage can use up the promising rounds: one came to round 18 among five. So after one the model demands only a decision.

## What is covered

No claim broke in any of these. The timed runs are on seeds from 1,000,000. The waits, the numbers of states and most mutants' runs were counted
while a seat could still take its own input on trust.

| runs, by seats | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|
| `agree`, the most liars | | | | 200,000 | 200,000 | 200,000 | 600,000 |
| `agree`, a minority that lies, lags or crashes | 100,000 | 100,000 | 100,000 | 100,000 | 100,000 | 100,000 | 100,000 |
| `agree`, any network, one liar from four seats | 50,000 | 50,000 | 50,000 | 50,000 | 50,000 | 50,000 | 50,000 |
| `decide`, a bare quorum | 100,000 | 100,000 | 100,000 | 100,000 | 100,000 | 100,000 | 400,000 |
| its last round, and the last that is promising | 4, 8 | 5, 10 | 6, 12 | 6, 14 | 6, 16 | 6, 18 | 8, 20 |
| its longest wait, in seconds | 5.8 | 14.8 | 13.8 | 14.2 | 19.0 | 18.6 | 21.4 |
| `decide`, after an outage | 30,000 | 30,000 | 30,000 | 30,000 | 30,000 | 30,000 | 30,000 |
| `race`, the most liars | | 60,000 | 20,000 | 8,000 | 5,000 | 4,000 | 10,000 |
| its longest turn, in seconds | | 13.2 | 10.6 | 8.0 | 13.1 | 8.6 | 13.1 |
| `race`, a faulty minority | 5,000 | 20,000 | 10,000 | 6,000 | 4,000 | 3,000 | 4,000 |
| `race`, a bare quorum, where that is more seats | | | | 4,000 | | 2,000 | |
| `race`, after an outage | | 10,000 | 5,000 | 2,000 | | | 1,000 |
| `decide`, two liars after an outage | | | | | | | 30,000 |
| `race` with settling, after an outage, one liar from four seats | | 5,000 | 5,000 | 1,000 | 1,000 | 500 | 500 |
| `race` with settling, the most liars | | 5,000 | | 2,000 | 1,000 | 1,000 | 1,000 |

Those waits are the worst that the adversary found, with lines as slow as Δ and voters who begin by differing.

| without clocks | seats | states |
|---|---|---|
| one ruling, in 3 / 2 rounds | 4 / 5 | 422,049 / 48,449 |
| the start, with a restart that votes twice | 4 | 24,370 |
| a late input and a lying juror | 4 | 10,498 |
| a late input, and a strike of its seat / a juror / both | 3 | 49,642 / 54,024 / 86,770 |
| a late input and a strike, with the liar as its owner / a juror | 4 | 515,823 / 475,336 |
| a juror restarts, and the late seat is struck | 3 | 77,548 |
| 20,000 / 30,000 / 8,000 / 9,000 walks | 3 / 4 / 5 / 8 | 1.6 / 3.9 / 1.6 / 3.8 million steps |

## Can it fail?

The library has no switch that weakens it. `build.rs` writes a copy of its source that has, and `tests/mutants.rs` builds the same models
over that. Over fifty mutants are caught, each by the one claim that is named for it. Beside each is the number of runs that it took, if it is sampled.
A star marks a rule of the node's, which the model copies, so the mutant shows that the rule is needed and not that the node keeps it.

| claim broken | damage |
|---|---|
| `OneRuling`, with three liars of eight | no wait (5), or half of it (2,175); two may doubt (68); silence (5) or dissent (27) is no doubt; a rival is ignored (54), or backs when late (15), or on too few vouchers (15); no lock, or one fixed too early (3,750); a change of mind at once (167), or after Δ (28,502); no polka\* (55), rival\* (600) or give-up\* (1,143) is passed on |
| `GoodReason` | a leader is followed blindly (391) |
| `Decides` | a late polka locks (7); no change of mind (5); nobody vouches for a late rival (1,657); a polka is not followed (162) or proposed (7); no listening (1,774); a polka is given up after D (2); a rival is waited out (3) |
| `OnlyTheNamedAreStruck` | too few complaints (3); those of different stalls add up (2); namings never grow stale (93); no naming is needed (3) |
| `OnlyTheStruckGoBack` | the game races on\* (2); a halt short of what it has (2); the others need not halt (8) |
| `TimeToHalt` | a seat in touch is given no time (1), or 2Δ (193) |
| `SettledIsFinal` | a game waits for nobody\* (10), or for a minority\* (13); a word with another digest counts (21); a halted peer gives its word beyond its halt\* |
| `RulingsStand` | a strike before the floor (485) |
| `CertificatesStand` | the voter need not halt (35); a halt before a certificate (267); belief at once (37), while stopped (99), with two doubters (95) or against its own halt (37); any vote (1,293), or one of a later height (9,283), clears a doubt |
| `NamingEnds`, `NoDeadlock` | a word or a halt on any decided frame\* (1), which was [R20](bugs/R20-halt-that-nobody-can-reach.md); a peer is sure of all that it has decided (6), or strikes where it is not sure (405); a seat's first halt (31) or naming (668) counts; a halt is awaited for ever (38); the latest halt of all is chosen (939); a void certificate is kept (6,014); a halt that is of no use yet is dropped, or the floor is not proposed, both in the turn; nobody is resumed |
| `HadCounts`, `OneRoll` | one "lacked" is enough; a juror settles what it said it lacked; a strike undoes nothing |

Nine more are for the extra delay, and each is caught within a dozen runs.

| claim broken | damage |
|---|---|
| `NoDelayImposed` | one late juror makes a gap; one is left out even among few; a debt counts as a gap; one far seat makes a distance, or half of them; probation follows any two suspensions |
| `DelayGainsNothing` | a declared delay is not taken off the deadline; a link is given whatever it seems to need |
| `HadCounts` | a verdict is read without its signer's extra delay |

Most of those on halts and certificates are caught among three seats, where one honest vote carries a ruling. Belief at once, and a halt before a certificate, were
not caught among eight in 2,000 runs, so the sample is thin there.

Nine mutants survive, and two tests say so.

| rule | why nothing catches it |
|---|---|
| give up a split round, a doubted round 0, or an absent leader's at once | They only save time. Without the last, the longest wait was 24 s and not 17. |
| a rival that came in time backs a value | The rule on late rivals now does the same, some rounds later. |
| it complains of every silent seat\*, and not only of those that it waits for | No claim of safety can rest on it: a complaint binds nobody, and liars may draw any complaint from anyone. For progress, take a race that stands for good with a timely quorum. Its peers come to hold the same cells, and each has signed its verdicts up to the frame that it has given its word on. So they are stuck for want of the same streams, and name one. From then on the rule is not asked: any other silent seat fails to halt, and is named for that. It only saves that second round of complaints. |
| a polka opens its round | Needless for the claims: the give-ups that opened it are passed on too. It saves a peer that lost those. |
| later rounds are longer | Needless among timely seats. It is for lines that stay slower than Δ, which are untested here. |
| a doubted certificate waits 2D, and not D | A strike shows itself within D. The rest is slack, and time for the proof of a fork, which is untested here. |
| a vote with other inputs clears no doubt | It is for forked inputs, which are untested here. The simulator's twins have a race for it. |

## What a race is rated by

Four small models run the library's `Checkpoints` and `History`. No claim broke in them.

| model | what it draws | runs | claims | mutants, all caught |
|---|---|--:|---|---|
| `fairness` | ten checkpoints, some unfair; a minority's bits; the order and loss of votes; 2 to 12 seats | 22,000 | unfair standings are in no record or void; liars erase none; the bit costs no certificate | any certificate is fair, or any that is not unfair; a void takes any; one that is not fair is unfair; no unfair votes\* |
| `duel` | when the third seat's removal is made and recorded; a rival's missing, wrong or unfair votes, or one glitch | 20,000 | standings are two intervals old at most; an honest duel doesn't stop | any certificate counts; three intervals, or one; counted from the roll's removal |
| `finish`, `time_out` | [the countersignature](join/model-and-audit.md#the-countersignature), and what liars can say of a seat that is out; 2 to 12 seats | 35,300 | a place is signed for; only the absent forfeit or time out; the finish comes | 21 |

They take it as known who may have given up, and leave out a duel's second vote. The simulator has rows for both.

## Not covered

`release` has forked inputs and changes of the members. The others leave out all of this.

- The node, and the witness in any model but those two. Nor is it checked that a poor line gets the delay that it needs. `peer.rs`, `voter.rs` and `racer.rs` copy how they sign, complain, take in, pass on and resume, and must be kept in step
  with them. The timers of complaints are not run at all. The simulator's search for faults has to check the originals.
- Forked inputs, signatures, bandwidth and loss. A message that comes too early is as good as sent again at once.
- Snapshots. A peer that goes back signs on, where a node falls silent and loads one. Restarts are only in the models without clocks.
- Budgets, windows, divergence, records, the finish, and so any change of the members.
- What is shorter than a tick, and how long a watcher waits before it settles.
