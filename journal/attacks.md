# Attacks on the protocol itself

> These attacks were on the first design. Its promises, farewells and private timers gave way to the roll
> ([roll.md](roll.md)) and to verdicts ([verdicts.md](verdicts.md)). Attacks on those are in
> [attacks-on-the-roll.md](attacks-on-the-roll.md).

The first thirteen lies ([liars.md](liars.md)) were written along with the design. These came from reading the finished
protocol and code for rules that a seat with a real key could turn against the others. Each is a `lie` like the rest,
and each row has a test in `crates/lab/tests/liars/attacks.rs` unless it says otherwise.

All figures are from `sim`: in this first round one race each, seed 1. *Near* is 15 ms links. *Far* is two regions 85 ms apart with 2% loss.
With no attack both have 0.0% stall. [The audit](audit.md) runs these lies between processes.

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

## A second round: chains, routes, snapshots and the finish

Fourteen more lies, with tests in `streams.rs` and `returns.rs` beside `attacks.rs`. Figures here are medians of 8 races.
Most lies were run alone and three together, near and far. Most tests take two of those four settings, and with
`ATTACK_SEEDS=N` all four, N times:

    ATTACK_SEEDS=6 cargo test -p skidline-lab --test liars -- streams returns

### What broke a promise, and is fixed

None needs a false signature or leaves a proof. Most came from asking of each timeout and each choice of
peer: who supplies the number that this goes by?

| attack | what happened | fix | now |
|---|---|---|---|
| `junk_links`, one liar: no inputs to the victim, but unchecked links for old frames, counting up | The link looked alive, so the victim asked for no relays. 90% stall. Far, the honest victim was **removed** in 8 races of 8. | A stream that is stuck is asked for however its link looks. | Nobody is suspended. The victim stalls 2.6%, or 5.9% with three liars (far). |
| `half_snapshot`, one liar, 64 KiB: claims a round trip of 2 s, and sits on pieces | It was waited for longer than a checkpoint, so the fetch began again, for ever. The restarted seat was **removed**, 16 of 16. | Patience is capped, and fixed at the asking. | Back in 2.3 s, or 2.4 s with three (far). |
| `slow_snapshot`, one liar, heard for 2.5 s before anyone else | It began a fetch that nobody else could serve, and kept it making progress. **Removed** in 7 of 8. Without the head start it failed. | A fetch that most peers have never served gives way after 6 s. | Back in 7 s to 8 s. |
| `beg`, two liars, a restart | They filled the uplinks, and snapshots came last. With 256 KiB the seat was **removed** in 10 of 16, and later in all. | Suspended seats have 15% of the line, which may overdraw it. | 5.4 s (far); 16 s with 1 MiB. |
| `take_turns`, two liars | The finish wanted a knock from each within 2 s, and no window closed: **no result**, 32 of 32 with two or three. | One knock after the last frame is enough. | A result in 5 s, or 8 s with three. |
| `squat` by one and `filibuster` by three | Its window closed at three voters only. They give way in round 4, but a liar led before that and proposed a release: **no result**, 16 of 16. Three that only squatted did it in 2 of 16 (far), before a pardon outlasted its height. | Rounds count across releases, and after the last frame nobody waits their turn to move a timeout. | A result in 0.6 s (far). |
| `echo`, one liar, the only seat never to have dropped out | A readmission was left to such seats, and it ignored the knocks. The return took 11 s to 12 s, and came only because the liar's session then moved to time the seat out. | It is left to them only if they are too many to be all liars. | Back in 0.7 s (far, four races). |

`false_links` broke no promise. Each false link made its receiver ask everyone for whole runs: 544 kbit/s against 399
(one liar, near). Only its sender is asked now: 404.

Wrong guesses:

- Capping the patience was not enough. Against three liars one rejoin in eight took 18 s, because a piece that timed out went
  to the next server in line, which was the next liar. Pieces are now taken back before anyone is asked.
- `beg` had been put down as slow but survivable, from one race of 26.9 s. More seeds showed removals. Allowances for what
  the liars ask had been tried and taken out again (64 KiB still took 7.2 s), since an honest peer on a bad link needs the
  same things. Reserving for the victim works where rationing the liars didn't.
- Asking for relays only of seats that are late misses the inputs of a term that is over, for which nobody is late. A
  restarted seat was then back at frame 531 instead of before 340.

### What works still

| attack | what happens |
|---|---|
| `squat`: an offer every 2 s, to one voter, too late to pass on | It keeps its seat to the end without racing, and is ranked by the game. Each offer freezes that voter: 14% stall, 27% with three (far). Offers to a single voter don't save it from removal. |
| `fat_runs` and `withhold` from two seats | Relaying them fills the uplinks: 40% stall with three liars (far), 0.2% with one. With `accuse` as well, on the links of `scenarios/world.toml`, honest seats were suspended 26 times in 8 races of 45 s, and none removed. No test. |
| `beg` by two that are also suspended | They share the returning seats' part: 17 s for 256 KiB (far, four races). A much larger state could still be kept out. No test. |
| `false_farewell`, then silence | It ranks by the frame that it named, up to 4 s after its last input. Idling until then would do the same. |
| the start of an earlier run under the same name | Every process takes itself for a restart of that race, signs nothing, and ends with the first run's result or none. Refusing it would let a race have two results. |

### What failed

| attack | what happened |
|---|---|
| `link_fork`: links past a press for some, and for the rest a run anchored in the same chain | Void in 32 of 32, by a proof of which one half is a link. |
| `private_chains`, with `withhold` so that relays matter | 1.1% stall with three (far). |
| `false_news`, with a restart | Relays bring the victims usable runs, and honest voters' runs carry the news. Back in 0.8 s (far). |
| `false_term`, over a dropout and return | Ignored. |
| `black_hole`: false `heard`, holdings and receipts, with a link cut between two honest seats | At worst 2.2% stall, with three (near). Across a partition of 8 s it removes nobody. |
| `echo`: the held-back knocks, votes and runs of a life that has ended | No proof against the seat. It is back in 1.3 s, or 2.2 s with three (far). |
| everything from another race of the same keys, or from an earlier run once this one has started | Nothing but knocks is taken, and the restarted seat gets back. The bad signatures can get the liar suspended. |
| dropping out for good at 20%, 60% or 72% of a race | Last, every time. |

`skidline search`, with its lies swapped for these, `withhold` and `accuse`, ran 1,200 races with no broken promise,
and 2,000 more, with `beg` as well, after the last of these fixes.
