# Attacks on the protocol itself

The first thirteen lies ([liars.md](liars.md)) were written along with the design. These came from reading the finished
protocol and code for rules that a seat with a real key could turn against the others. Each is a `lie` like the rest,
and each row has a test in `crates/lab/tests/liars/attacks.rs` unless it says otherwise.

All figures are from `sim`, one race each, seed 1. *Near* is 15 ms links. *Far* is two regions 85 ms apart with 2% loss.
With no attack both have 0.0% stall. None of these lies has been run between processes.

## What worked, and is fixed

| attack | what happened | fix | now |
|---|---|---|---|
| `many_lives`, one liar: each voter is shown other lives | In the lobby the race never started. Later, it froze for good at the liar's offer: `no_quorum`. | Any life will do for a seat that has knocked with three. | A result. The liar is readmitted, lost again and penalised. |
| `whisper`, one liar: knocks to three voters, so fast that none is passed on | The voters split on whether it was back. The result took 29.5 s (near), or never came (far). | A knock takes over the wait of the one it replaces. One for another term or setup is not kept. | 0.1 s and 0.4 s. |
| `whisper`, two liars, a restart | Honest voters were blamed for the failed readmissions, at different times. Each then moved the liar's removal alone, was released, and waited its turn again: `no_quorum`. | A voter that must wait still seconds a motion. | A result. |
| `crumbs` and `withhold`: one frame for each signature | The backlog outgrew what relays may send. Three liars: 89% stall (near), and a steady seat suspended and made to load. Two: a restarted seat was never readmitted. | A claim covers at least 8 frames. | The liars are suspended and the seat returns. The shortest runs allowed cost 1.2% stall (far). |
| `last_gasp`, one liar: silence, then 3,500 frames to one peer as all seal | Nobody could fetch what that peer's seal held. It was left out, suspended, and loaded a snapshot. | A seal names no frame beyond the one being signed. | Only the liar is suspended. |
| `sign_ahead` and `no_votes` | Removed at frame 960, not 360: its votes were taken to have been overwritten. | Inputs ahead of the race don't count for that. | 360. |
| `false_farewell` and `bad_hash` | The voters stopped for its removal and never moved it: `no_quorum`. | The fuzzing work found and fixed this at the same time. | Removed at 360. |
| `churn`: votes on far checkpoints | They displaced true votes at some peers, who alone stopped for a removal. Three liars, far: a freeze of 8.9 s. In other runs honest seats were suspended. | Such votes wait until the race gets there. A restarted peer goes by the median report. | 0.0% stall. |
| `churn`: ballots padded to a datagram | Passed on by all: 844 kbit/s, against 399 (three liars, near). | Dropped. | 556. |
| `false_promise`: a lag switch under cover of a vote | Every clock waited, so it was never late: freezes of 467 ms and 10.8% stall (far), with no penalty. | A promise excuses only while some ruling could call for one. | It is suspended at the first try. See below. |
| the same, once suspended | Near and far voters disagreed on its penalty, and froze for 2.9 s over readmitting it. | A penalty holds back only a voter's own motion. | 0.8 s. |

The fix for `false_promise` takes the liar's gain away, but not the others' cost: its dropouts and returns make 19.8%
stall in a race of 30 s, more than before. On near links it stays under the nuisance threshold, like any lag switch, at
4.3%.

## What works still

These are in the threat model.

| attack | what happens |
|---|---|
| `yo_yo`: returns only to drop out | 3.6% stall over 60 s (far), 13.2% with three. It is never removed, only penalised. |
| `many_lives` or `whisper`, two liars, offering frames too soon | 16% to 32% stall over 45 s (far, four seeds), and an honest restart took from 3.5 s to 16 s to be readmitted. |
| three `false_promise` (no test) | In one race of four (far), an honest seat was suspended for 1.7 s. It had moved a readmission alone, several times. Probably the others had counted one more petition in vain than it had, and so didn't wait for its promise. |
| `beg`, two liars, a restart (no test) | They fill the honest uplinks, and snapshots come last. A rejoin with 64 KiB takes 9.5 s instead of 1.1 s; with 256 KiB, 26.9 s instead of 1.6 s, of the 30 s allowed. |

Tried against `beg`, and taken out again: an allowance for rulings like the backlog's, another for audits and pieces, and
fewer offers. The 64 KiB rejoin still took 7.2 s. Most of the bytes were relayed inputs and gossip with no receipt, which
an honest peer on a bad link needs just the same.

## What failed

| attack | what happened |
|---|---|
| `late_votes`, swept from 2.5 s to 2.82 s late, to make voters move a removal in vain | No stall. The liar either keeps its seat, having voted truly, or is removed. |
| `accuse` and `no_votes`, to be excused as a sealer | Removed at frame 360, alone or three together. |
| `equivocate` before frame 0, just before a cut, just after one | Void, with proof. |
| `beg`, three liars, nobody rejoining | 941 kbit/s and 0.5% stall (far). No call over 1 ms. |
| `whisper` at 85 ms | No harm, probably because jitter let a knock be passed on now and then. It took a knock in every frame. |

`skidline search`, with its list of lies swapped for ten of these, `no_votes` and `withhold`, ran 600 races. One broke a
promise, and it had no liar in it: three seats 182 ms from the rest, one of them restarted, which was readmitted, lost
again, and still out at the finish. It does the same without these fixes.

Read for but not mounted: links past a change and reused anchors, games with `news` and `term`, false receipts, half-served
snapshots, and replaying another run's messages.
