# Releasing a frame on the holders of its cells

A frame goes to the game once each of its cells has enough holders. [Drops](drops.md) has the rules for the jury that go with it.

## The problem

A frame went to the game once over half of the members had given their word that they decided it ([W4](bugs/W4-settled-frames-undone.md)). A peer gives that word only when the *last* of the frame's cells has
come, so a frame waited for the slowest link of each of four other peers, and then for a second crossing. Lag was 7.5 frames on one continent, 11.6 on `world` and 13.8 on `jitter`, against floors of 6, 8.9 and 8.7.

But what keeps a frame final is only that no strike can leave out one of its cells. For that it is enough that *each cell* is held by over half of the members, and those can be other members for each cell: its nearest.

## The rules

Deciding, words, complaints and namings stay as in [the specification](../docs/rules.md). `k` is the number of words that a frame needs, with this peer's own: 1 in a duel, and otherwise over half of the members.
As with words, `k` must be met among the log's members, and among those that each later removal in the roll leaves.

1. **Acknowledgements.** A report with a word on frame `d` also acknowledges cells. It does so for each seat that has been active since `d` or earlier and still is after `d`, in that term: those from `d + 1` up to `d + 30` that its sender holds, with no gap since the seat became active.
   It gains a *print* of those cells, which is 2 bytes of the link's receipt of their hash, and a bit that says whether its sender knows a naming.
   The acknowledgements count when the word does (the admitted life, no longer a log, the same digest at `d`), the receiver holds the same cells by the print, and the bit is clear. An `Admit` voids those of the life before.
2. **Release.** A peer that races in its next decided frame `f`, and knows no naming, may also give that to its game if no input is dropped in it, and each of its cells
   - has `k` holders. Those are the seats that have given their word on `f`, this peer if it would, and those that have acknowledged the cell with a word no earlier than the frame since which its seat is active in `f`;
   - is *firm*: it would still count if any one other juror had signed the opposite. With nobody outvoted that is when this peer's own verdict is "had", or two jurors have signed "had", or the seat is not droppable, or the frame is kept.
3. **Halts.** `Halt(turn, term, after, holds)`. `after` is as before, and `term` is its signer's. `holds` says how many cells beyond `after` the signer holds in the same way, up to 30, of each seat that is active after `after`.
   A halt *holds* a cell if it reaches that far, and the cell's seat has been active since `after` or earlier. Of one seat's halts those of its latest term count, and of those the least, in any fixed order that begins with `after`. A voter's own is always that of its own life.
4. **Strikes.** `Strike(g, out, kept, short)`, and `w = g − kept`. Verdicts decide up to `w`. **From there to `g` every input counts**, and the roll steps on those cells. Then `out` are suspended. The log has named `g`.
   A peer decides anew from the first frame that this changes. Votes on checkpoints and certificates go by `w`.
5. **A voter** is sure of `w`, the log has named no later frame than `w`, it holds every cell from there to `g`, and it sees no drop there. Each seat of `out` is named, and active after `g`. It and every other active seat that is not in `out` have halted by `w`, and
   **none of those halts holds cell `g + 1` of `short`**, which is an active seat. That last test is waived, and `short` may be any seat, if frames stand still after `g`, or signed verdicts drop an input of `g + 1`.
6. **Proposing.** `w` is the latest halt that the peer is sure of, or the last frame that the log has named if that is later. It keeps each next frame while the waiver doesn't apply to that, and each of its cells is held here and by some halt by `w`.
   `short` is a stream that stopped it, with the fewest halts in the way of seats that are not named. It complains of those seats as of any that has not halted.
7. **A new process** takes a seat to agree ([W40](bugs/W40-a-restart-undoes-a-settled-frame.md)) only once it also holds the same cells as that report acknowledges, whatever its bit. Until it is past its last life's word it asks for those streams with no gap, even one that it would skip.
   A presence says what it holds too. Any word will do if it is 30 frames beyond the first that this seat gave since it knew of the admission, and so will a certificate.

| members | 12 | 11 | 10 | 9 | 8 | 7 | 6 | 5 | 4 | 3 | 2 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| quorum | 7 | 7 | 6 | 6 | 5 | 5 | 4 | 4 | 3 | 2 | 2 |
| `k` | 7 | 6 | 6 | 5 | 5 | 4 | 4 | 3 | 3 | 2 | 1 |
| of those, in every quorum | 2 | 2 | 2 | 2 | 2 | 2 | 2 | 2 | 2 | 1 | 1 |

## The argument

**A settled frame is final.** Say that P released `f`, and take any strike that P lacked then. There is one liar at most, or none among three.

- *Up to `w` nothing changes.* Verdicts decide there, as they did for P. Its own unsigned "had" is never signed otherwise.
- *Between `w` and `g` nothing of P's changes.* A frame with a drop was released on words. An honest giver is among the voters, so `w` is no earlier. In P's later frames every input counted, and still does.
- *`g` is not before `f`.* Otherwise P released `g + 1`, which is after `w`, and so on holders. It has no drop, and since it is firm no voter can be shown one, so there is no waiver. Its cell of `short` has an honest holder among the voters. That one acknowledged
  before it knew a naming, with a word `d` that is at most 30 frames back and no earlier than that seat's return. It halted at `d` or later, so its halt holds the cell, and it refuses.

This needs no time. With more liars, each cell has an honest holder that races on, while the liars, the restarted and the seats that are out are at most half of the members. Every voter needs that holder's halt.

**Restarts.** P counts the last life's acknowledgement only beside others that were given before their givers knew of the admission. The new process agrees with a quorum as they were after that, and so with an honest holder of that very cell.
It has decided that holder's word, and holds what it acknowledged. So its halt holds the cell too. As before, a frame that only a process which has since been replaced had settled can be lost to two restarts.

**Forks.** Among an even number, two sets of `k` share two seats. The print makes the honest one hold only one version of an input, and firmness keeps a forked verdict from dropping what P counted. Among an odd number both sides can settle, as before (X5).

**Every stall ends.** The good come to hold the same cells and halts, so they find the same `w`, `g` and `short`. A good halt states only cells that its signer can pass on, and up to the first drop everyone asks for those. So it is not in the way.
A dead life's halt gives way to its heir's. Any other seat that is in the way, they all complain of. Then all accept one strike. [R22](bugs/R22-new-process-may-not-halt.md) stays the exception.

| a liar | what follows |
|---|---|
| acknowledges what it doesn't hold | It is the one false holder that the count allows for. If its halt says so too, it is struck. |
| acknowledges, and then signs "lacked" | Nothing. No acknowledgement decides an input. |
| forks an input, or a verdict | See above. Without the print a victim settles wrong frames, and the void may come too late (X6). |

## The model

`crates/model/src/check/holders` runs the library's verdicts, holdings, halts and strikes, with no clocks. Rules 1, 2 and 7 are a node's policy, which it copies. It has suspension by drops and strikes, readmission, resumption, removal and its record, skipped streams, presences, and two restarts, whose first lives may run on.
Liars give every word, acknowledgement and vote. Whenever a game is given a frame, it asks whether a quorum could undo that if all halted at once. Then the liars fall silent, and the race must go on. Most runs let an acknowledgement reach 2 frames, so as to meet
that limit often, and some use 30 over 100 frames. It leaves out snapshots, certificates, leavers and time, and takes the agreement as sound, which the other models check.

    cargo test -p skidline-model --test holders
    cargo test -p skidline-model --test long -- --ignored --show-output release::

Before the library had the rules, no claim broke in these 1,286,929 runs, over 2 to 12 seats. The tests go up to `MAX_SEATS`, which was set to 12 for them. Each size has runs in inverse proportion to its square.

| rules | one liar, from 4 seats | none | a minority | one that forks | 100 frames |
|---|--:|--:|--:|--:|--:|
| words, as before | 157,852 |  | 42,617 | 58,966 |  |
| holders, and poor lines off the jury | 263,090 | 97,852 | 127,852 | 98,277 | 15,783 |
| those, and drops by all but one, from 6 seats | 121,636 | 48,652 | 48,652 | 72,416 | 4,863 |
| those, and drops by a quorum, from 8 seats | 63,814 |  | 25,524 | 39,083 |  |

It excuses only what the argument does: too many faults, and a frame that only replaced processes had. Progress is not demanded with a fork, in R22, or once every honest voter of a ruling has died, since its cells may have gone with them.

| rule | its mutants, each with the runs that it took to break finality, or (†) progress |
|---|---|
| words | `stranger_counts_itself` (58), `removals_ignored` (4,025), `old_life_counts` (13), `longer_log_counts` (32), `word_after_halt` (20) |
| a new process, on words | `old_reports_will_do` (402), `heir_halts_at_once` (20), `holding_is_enough` (508), `heir_takes_any_side` (173), `heirs_wait_for_one_another`† (4) |
| 1 | `acks_after_halt` (2,201), `acks_without_limit` (717), `acks_of_any_stream` (518), `no_print` (8) |
| 2 | `one_holder_fewer` (32), `drops_on_holders` (8), `nothing_need_be_firm` (1,205) |
| 3 | `halt_names_no_life`† (1,181), `halt_holds_too_little` (134) |
| 4 | `nothing_kept`† (18), `kept_by_verdicts`† (18) |
| 5 | `acks_ignored` (10), `others_acks_ignored` (3), `kept_before_halts` (5, and it takes several liars now that no voter keeps a drop), `vote_without_cells`† (2,528), `keeps_past_drops`† (6,919) |
| 6 | `no_complaint_of_acks`† (55) |
| 7 | `deciding_is_enough` (69), `heir_skips_streams`† (123,749), `any_presence_will_do` (4,416) |

`keeps_past_drops` is rarer than its figure says. When a liar drew its marks for twelve seats and not eight, the same design ran 300,000 times without showing it. So it now has a run of its own, `late_holder`: one halt holds the cells of a seat that the rest then see dropped and suspended.

### What it changed

- **A third deadlock.** A new process that had seen a seat suspended by drops skipped its stream, so it could never match the print of a peer that had halted before those. That is the second sentence of rule 7. The first cure, to ask for just the acknowledged cells, made a fourth: its halt then held a cell beyond a gap, which nobody else could take.
- **30 is enough where the trial has 60.** A halt had to state 60 cells, because a new process might halt 30 frames before the word that it had gone by. Since W40 it can't. The other 60 was for a way past the last life that is deleted.
- **A stopped peer's report keeps its word and its print,** for W40's sake. So it needs the bit.
- **An undo need not void acknowledgements,** if their word is compared afresh. The trial voids them, which is safe too.
- **Why `old-life-counts` survived** the first model: the rule is needed, but the run that shows it was too unlikely there. That is reasoned: the first model was not run long enough to meet it. The last life must be ahead of a whole quorum, its heir must pass that quorum and halt, and only then may the cells reach the peer that counts it, while a strike that nothing prompts is ruled in the same
  few steps. There the last life also died at the admission. Here a run has a plot, and every strike is tried, so the same mutant is caught in 13 runs.

### The first model

[`first-model.rs`](data/holders/first-model.rs) shares no code with the library, and has three frames, one restart and no readmission. Nothing was undone or stuck in 1.4 million runs, and [`first-model.txt`](data/holders/first-model.txt) has each command. It found three of W40's gaps.

The first rules deadlocked twice. A dead life's halt claimed cells that had died with it, hence the term in rule 3. And peers stop asking for a stream that they have dropped, so they could not vote to keep it, hence the waiver. One simulated race in 600 found
that, and the model did only once it had been taught to. The first sketch also had an acknowledgement promise a verdict, and a strike name where each stream ends. Neither is needed.

## The trial

It had the rules as they were before the changes above. Its baseline is 96d1da74 with [`1-cushion.patch`](data/holders/1-cushion.patch).
These are six simulated races each, on the same seeds, at 60 Hz. Lag is the mean of the seats' medians. Stall and freeze are the worst seat's, in the median race.

| | lag | stall, % | freeze, ms |
|---|---|---|---|
| `metro` | 6.2 → 6.1 | 0.03 → 0.00 | 33 → 17 |
| `metro`, delay 4 | 6.6 → **4.7** | 0.03 → 0.03 | 33 → 33 |
| `metro`, delay 3 | 6.9 → 4.9 | 0.03 → 0.03 | 33 → 33 |
| `world` | 12.2 → **10.8** | 0.03 → 0.06 | 33 → 33 |
| `edge` | 16.1 → 16.0 | 0.03 → 0.03 | 33 → 33 |
| `jitter` | 15.1 → **11.5** | 0.04 → 0.03 | 33 → 33 |
| `wifi` | 8.0 → 7.1 | 1.16 → 1.13; bystanders 0.32 → *0.40* | 450 → 425 |
| `crash` | 7.0 → 6.1 | 0.14 → 0.11 | 83 → 83 |
| `dropout` | 13.2 → 11.9 | 0.55 → *0.72* | 200 → *250* |

The worst seat on `world` stays at 13. Upload rises by 5 to 10 kbit/s. Two crashes freeze for 542 ms against 533, and across the world 658 against 633.

| check | outcome |
|---|---|
| the 25 W4 rows, three seeds each | all pass |
| the search's first 300 races of seed 1 | none flagged or undone; 260 results, as without it |
| 600 races of dense cuts, crashes and twins | none flagged or undone; 567 results, as without it |
| 217 quick regression rows | **two fail.** `long-backlog-on-a-narrow-line` fails 1 seed of 4, as on the baseline. `restart-behind-a-relay` fails 4 of 4, and 2 on the baseline |

Four of those 900 races froze for over 1.5 s longer. On five to eight other seeds each, their freezes spread about as the baseline's do.

## What was built

These are 7 simulated races each, on the same seeds at 60 Hz, before and after holders and with no juror outvoted. [Drops](drops.md#what-was-built) has the population, and what outvoting takes back.

| | lag | worst seat's stall, % | upload, kbit/s |
|---|---|---|---|
| `metro` | 6.20 → 6.05 | 0.03 → 0.03 | 306 → 313 |
| `metro`, delay 4 | 6.46 → 4.55 | 0.03 → 0.03 | 321 → 329 |
| `world` | 12.12 → 10.79 | 0.06 → 0.06 | 450 → 458 |
| `jitter` | 14.04 → 10.91 | 0.08 → 0.06 | 559 → 562 |

**CPU.** The trial took 1.7 times as long to simulate `world`. Those 28 races took 117 s against 110. Holders are counted as sets of seats for one frame, where the trial sorted frames for each seat at each datagram.
A print is compared only while a frame that is due lacks words, and a sender hashes its cells once for all links.

### Where it differs from the rules

- **`held` is not always what is acknowledged.** A peer that has halted may have skipped a stream since its word, or follow another term. The trial then acknowledged nothing, which would have let a new process pass without those cells. Such a report now spells its holdings out.
- **The print goes by the roll without the log's amendments,** since the receiver's log may be longer.
- **Holdings need no gap only beyond their frame.** The model runs that definition.
- **A strike keeps 30 frames at most,** and no halt is believed to hold more.
- **A new process asks for an acknowledged stream only while that seat is suspended.** Otherwise a liar's report could keep it from a stream that counts. So it can't agree with a peer that halted before a seat was suspended *and readmitted*, if it lacks cells that this one holds. No run has shown that.

### What failed

- **A presence with no print lost results.** Of four, one seat restarted with no link to another, which died 0.5 to 0.8 s later, before its word was 30 frames on. 29 races of 30 had no result, and none had lacked one before. A presence now has holdings and their sum, and all 30 finish.
- **So did voiding acknowledgements at a load.** A new process had matched those of a seat that then died (`restart-never-believes`, 20 of 20). They are now compared afresh.
- **A stall was put down to every input that lacked a second verdict,** and so to every seat. Only those that came late are now named and blamed.
- A seat that is struck may have voted on a checkpoint in a kept frame, and the strike voids that vote. It now votes again. That is reasoned, and no test shows it.

## What is left

- **A late input can count** in a kept frame, though its drop was on the way. A cheater may gain hindsight there.
- `edge` gains nothing, since every holder is as far away as the next.

## What got worse in the smoothness gate

These are 100 races each, before and after holders, the new jury, [the deleted rules](deleted-rules.md) and [the longer stay behind](rare-waits.md#with-release-on-holders) together. Twelve limits rose, and over twenty fell. Seven are in this table. On `blips-world` the worst seat is a bystander, and the limit on stall is the worst seat's.

| | `poor-wifi` | `poor-wifi-world` | `blips-world` |
|---|---|---|---|
| mean lag | 8.05 → 7.49 | 14.10 → 13.38 | 12.73 → 12.17 |
| the worst seat's median stall, % | 1.82 → 1.51 | 2.01 → 1.81 | |
| bystanders' median stall, %; its limit | 0.17 → 0.36; 0.35 → 0.45 | 0.45 → 0.80; 0.7 → 0.95 | 0.90 → 1.34; 1.3 → 1.5 |
| the poor line's inputs that don't count, %; its limit | 1.57; 1.4 → 1.8 | 1.23; 0.85 → 1.45 | 3.08; 3.0 → 3.2 |
| the poor line's lag; its limit | 15; 14.1 → 15.1 | | |

So here lag was bought with bystanders' stall and with dropped inputs. The cushion can buy the stall back at the old lag: staying eight frames behind, and easing back at 0.15 ms a beat, gave `blips-world` 0.95% at 13.0.
It is not traced whether the drops come from the outvoted juror, or from the two deleted rules that put a deadline off.

The other five are of rows that came with holders. Their first limits were guesses, made before any run, and [the figures](../docs/figures.md) have what was measured.

| row | limit | as first set | now |
|---|---|--:|--:|
| `metro`, delay 4 | mean lag | 5.0 | 5.4 |
| `two-crashes-metro` | median stall, % | 1.0 | 1.4 |
| | stall at p99, % | 2.0 | 2.2 |
| | mean lag | 7.0 | 7.6 |
| `two-crashes-world` | mean lag | 13.0 | 14.1 |
