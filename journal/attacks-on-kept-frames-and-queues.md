# Attacks on kept frames, lost prevotes and the longer extra delay

One who wrote none of it read each change to the core, the checker and the fault tests from `b1fb6974` to `b7a165b7`, and tried what looked weak.

## Found and mended

| what | how it was found | mend |
|---|---|---|
| Three liars of eight could deny the result and leave no proof, once no strike kept a drop | by reading, and then `a_forked_verdict_on_a_frame_that_nobody_can_decide_leaves_a_result` | [unasked prints](attacks-on-holders.md#by-reading-alone) |
| The audit held peers to the old rule 4, so a lost prevote would have been a false alarm | by reading | `may_have_lost` |
| The audit and the rig allowed a delay of 16 frames, and a queue now earns 22 | by reading | 22, which the audit allows only on a troubled line |

In the first, all five good peers gave up. With the older rule for voters the same attack ended in a void. The argument had said that all come to hold the same verdicts, or else a proof. But the search for forks went by decided frames, and a strike also reads verdicts on frames that nobody can decide.
**Any new rule that reads such a frame needs the same care,** since the model demands no progress beside a fork.

The audit shares no code with the library, so nothing fails to compile when a rule changes. Only its real races would have shown the other two, and only by chance.

## Read and found sound

- **A lost prevote.** A quorum against it has `h` good members, who are in touch and so did prevote otherwise. Any of its precommitters then waited. Row 3 never used rule 4.
- **Only packed parts.** Every valid claim has a packed form, so no liar can give a peer one that it can't pass on.
- **An unranked finish.** Notes have keys of their own, and nothing that they bring is signed. A seat that took the quorum away can lead one, and spoil it.

## Races

| | races | with a broken promise |
|---|--:|--:|
| `search`, seeds 910301, 910304 and 910307 | 1,400 | 2 |
| `search --adversary`, with three liars of eight (910302) and one of four (910303) | 400 | 0 |
| `crash`, and 23 scenarios with one kind of fault from `search --seed 2`, simulated | 450 | 0 |
| `crash` and some of those, as real processes on three cores of a busy machine | 50 | 0 |

Both fail without these changes too. In race 113 of the first seed a seat is cut off one way for 9 s, quits at the finish and is heard again. The checker says that it was away for 12 s, which the traces don't bear out.
In race 257 of the last, two far neighbours take 2 frames of extra delay beside a third on a poor line: on 6 seeds of 20, and on 5 before.

The closest new demand is the lag after a return, which may rise by 4½ frames more than any other's. In 24 real races of `crash`, four at a time, it rose by 0.1 at most. Twelve at a time it was up to 10 frames over the usual, and the checker made no complaint.

## Left

- The checker wants a word on an unsigned finish within 2 s, which comes after 1.75 s, and makes no allowance for a held process. None of the first 82 drawn races that CI runs for real came under that demand when simulated.
- The model of the extra delay gives the line no `queues`, and its liars declare 0, 10 or 255 frames.
- A naming is of a seat and not of a term, so a late one can strike a new process. By reading that costs a suspension and no more: it removes nobody, and no argument for a settled frame rests on who is named.
- `split-log2` pushes 6 or 7 rulings of a race past round 0, where it pushed 5 or 6, and `split-log3` pushes 5 where it pushed 5 to 7 (nine races each). The first stalls about 1% before and after, and not the 35% that the threat model gives.
