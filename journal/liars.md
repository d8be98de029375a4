# Liars

> The first three sections are about the first design. Promises, penalties and petitions gave way to the roll ([roll.md](roll.md)), and seals now
> follow a condemnation ([seals.md](seals.md)).

The library must have no switch that makes it cheat, yet each lie must be the real attack, the same in
`sim` and between processes. So a liar (`crates/lab/src/liar`) wraps an honest session inside the racer.
It opens the session's datagrams with the link keys, rewrites them, signs with the seat's key and seals
them again. Its one window into the session is `wire::Insight`, which is read-only. It writes `lie`
lines into its trace, and every test demands them.

## What it took to make the attacks strong

An honest session keeps giving its liar away, so most of the work is in covering up.

- What each peer is shown of a signed message is chosen once and kept for every resend. Otherwise a lie
  that switches on or off would sign two seals by accident, and void the race.
- The session never hears its own forgeries, or it would publish the proof against itself.
- `equivocate` keeps up a second stream for its victims, sends them no digests, and neither spreads the
  proof nor votes for the void. `at_finish` it contradicts a frame already sent: a new one would not count.
- `frame_ahead` that acknowledged everything would be sent nothing, and its inputs would stop. It tells
  the truth about one stream when it is 14 frames short of it. The only time that a peer reports is the
  round trip, so that is what it lies about, up to the 2 s that the field holds. Checkpoint votes stay true.
- `double_vote` echoes each voter's own choice back at it, votes two hashes at every other checkpoint
  (two in a row would get it removed), and signs two seals for half the rulings (that voids the race,
  which would hide the other attacks).
- `bad_result` works on the wire. The liar's own result file is its honest session's.

## Bugs they found

All in `sim`, in races of 14 s. Each has a test that failed without a fix, in
`crates/lab/tests/liars/main.rs`; the clock also has one in `pacing.rs`.

| Seen with | What was wrong | Fix |
|---|---|---|
| `flood`, `bad_result` | One bad signature stopped all checks on a link for 250 ms, but the link still counted as direct, so nobody relayed. Stall on `metro`: 13.3% with one flooder, 25.2% with three, 3.5% with `bad_result`. | A link has three bad signatures to spend, and a suspect link's inputs are relayed. 0.0% in all three. |
| three `frame_ahead`, a pause | After a freeze, the first four seats to be measured again could be three liars and one honest seat. Clocks jumped some 37 frames, and all eight seats were suspended in turn. | A jump goes only as far as a majority of all seats shows. |
| `bad_result`, a kill | A junk vote split a readmission. Three honest seats stopped at the frame they had promised; the rest raced on, lost them and suspended them. | Every clock waits for a seat that keeps a promise, unless it has been petitioning in vain. |
| the same race | A peer timed its own rejoin window from the start. Suspended after 11 s, it voted for its own removal and never for the finish. Three steady seats were removed. | Signing an input resets the peer's own window. |
| three `frame_ahead`, a cut | Inflated seals held up a ruling for 4 s. An honest peer then voted to remove another, which had missed two checkpoints only because it was sealed. | A seat is excused from voting during a long hearing that it has sealed in, and for 1 s after. |
| the same | A certificate came after its snapshot had left the shelf, and a healthy peer repaired itself. | That is not divergence. |
| `lag_switch`, a kill | The restarted peer knew nothing of the liar's penalty, and moved alone to readmit it five times in a row, each time holding a promise. | Seats that raced through the first suspension vote first. |
| three `frame_ahead`, a cut | The returning seat found no room on its uplink for its backlog, and the liars' seals left too few to suspend it: `no_quorum` with five honest seats in touch. | The uplink keeps a reserve for votes and backlogs. |

## What liars can still do

- Three that inflate their seals while a fourth seat is out leave too few good seals. The race has been
  seen to freeze for 4.7 s before a ruling, and it ends `no_quorum` if the fourth never votes again.
- Noise costs stall on long links. One race each on `world`: 0.7% with no attack, 2.9% with `accuse`,
  2.6% with `bad_result`. Three accusers stretched the wait for the result from 0.4 s to 1.8 s.
- Three `frame_behind` make an honest peer use all its uplink on inputs they say they lack: 1,030 kbit/s
  against 674, counting what it sent before frame 0.
- Seen once, in the cascade that the clock bug caused, and not since: with one seat racing and seven
  suspended, a quorum of suspended seats readmitted another from a frame that the racing seat had not
  promised. It settled frames that did not stand, dropped out and rejoined. Nothing rules that out yet.

## Lies that never arrived

A `lie` line in a liar's trace shows only that it tried. `churn` had been trying for a long time: its ballots were
longer than the intake allows, and its checkpoint votes further ahead, so honest peers kept none of them and its tests
could not fail for any reason but those two checks.

So each lie now has a row in `crates/lab/tests/liars/arrival.rs`, which says what it must leave behind in an *honest* peer.
Every race of those tests is held to the rows of its lies. One more test runs each lie alone, and then the same race
with the liar asleep, in which the sign must not show. The table is a `match` with no wildcard.

There were three ways to get the evidence. Lines of the library's log would need a new line for every way of taking a
part in, and the tests would parse text. Receipts on the wire cost the library nothing, but a peer also gives one for what it has
thrown away as stale. So the simulator shows a test each node just after each datagram, and `wire/insight.rs` has four more
questions to ask it.

| lie | what the table showed | now |
|---|---|---|
| `churn` | Nothing of it was kept, but for its give-ups. | It also sends the longest ballots allowed, and creeps through each interval with two checkpoint votes at a time. |
| `bad_snapshot`, `stale_snapshot` | In two of their tests no false piece was ever hashed. A snapshot of one piece was fetched from a neighbour before the liar's answer had crossed the world. | They keep a false piece on its way to every seat that is silent, or has just voted a wrong state. |
| `echo` | It had no join request to echo: a seat that is only dropped keeps its term, and never asks for another. | The victim restarts twice, and the liar asks in the second life's name as soon as it hears the third. |
| `beg` | Three beggars are never sent a piece, because their old inputs take all the room first. | That is the library's doing, so either counts. |

## Two keys against the first agreement

Quorums of five among eight share two seats, so two liars can complete one for each half of the honest six. These are 20 races
each (`skidline sim scenarios/findings/NAME.toml --races 20 --seed 7100`), on a healthy network, while peers still precommitted
on the first polka that they saw.

| scenario | the two rulings | what came of it |
|---|---|---|
| `cut-metro`, `cut-world` | two cuts of one stream | honest seats were removed as divergent in 40 of 40 |
| `both-metro`, `both-world` | the same, and the liars sign with both sides from then on | two valid results in 37 of 40, and none in the other 3 |
| `docket-metro` | a dismissal and an admission; the liars pull the plug 12 s later | no result in 20 of 20 |
| `end-metro` | the finish and a void | both verified in 20 of 20 |

## The same liars against halts and strikes

The two cuts became two strikes. Once the honest seats have halted, the rest get the gang's halts at that frame, and the victims
get later ones with the inputs that lead there. The dismissal is gone, so `split_docket` now has two lives of one seat admitted. In later rounds
the gang goes on signing what each side prevotes, on whichever log that side's own signatures are bound to. The tests demand that
honest seats really did prevote two rulings in one round. None of 60 races forked, where all 120 had broken a promise.
[The threat model](../docs/threat-model.md#more-liars) has what the attacks still cost.

`undo`, `bait`, `bloated-pause`, `backlog2` and `backlog3` broke a first draft of halts and strikes, each where two parts meet. Only `undo` broke the real one.

**`undo`: a void certificate was reported in 5 races of 10.** The three racers enacted the strike and voted on the *new* frame 840.
Those votes reached the two slow seats before the entry did, and a seat that had voted on the frame no longer counted as a doubter.
Now a vote from a longer log clears no doubt.

**One liar froze the race for up to 2.9 s, where it had managed 0.66.** It asks to join with two lives, which splits the leaderless rounds, and
then completes a naming from complaints that it has kept. A peer changes its prevote only D into a round, so the strike waits for every
round that is spoiled. The script is in `tests/liars/plans.rs`. These are 16 races for each of six moments of the naming.

| | the worst of the six medians, ms | the worst race, ms |
|---|--:|--:|
| as it was | 2,921 | 2,952 |
| a round's timer runs on once this peer has prevoted; it had begun again when the race stopped | 1,609 | 2,032 |
| and a split leaderless round doesn't wait for one last vote | 1,341 | 1,375 |
| and nobody repeats a contested prevote for the first D of round 1 (not kept) | 1,707 | 1,757 |
| the first two, and no admission is proposed for a seat whose stream flows | 1,258 | 1,291 |

With the last, five of the six moments cost under 220 ms, since a liar that races can no longer start a vote at all. That is not a bound. One
that first goes silent can still split the rounds, and the two changes to the timers are what limit it then.

Porting showed two more ways to be hollow. A vote is now bound to the log, so a forgery made in the tick in which the liar's own session
had enacted a ruling would have had a bad signature. And a rule that alters a field which no longer exists alters nothing.
