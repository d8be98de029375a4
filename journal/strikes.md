# One frame for everyone, in place of a cut for each stream

**The problem.** When verdicts can't decide, the log used to say where each lost *stream* ends. Every voter could accept a different range of ends, by what it held. Nine attacks and twelve bugs came of
that ([seals.md](seals.md), [attacks-on-the-roll.md](attacks-on-the-roll.md)), and each mend added a rule: backing, seals that cancel, odd rounds, one stream at a time, terms left behind and dockets.

**Choice: everyone halts, and the log names one frame after which some seats are out.** All are stuck at a frame anyway, and more messages only ever allow more strikes. `docs/rules.md` has the rules.

## Should a peer halt on its own timer?

| | a halt is the complaint | complain first, and halt on a quorum's complaints |
|---|---|---|
| crossings to a strike | three | four |
| a false alarm | freezes its signer until a ruling frees it | costs nothing |
| rulings | `Strike`, and `CarryOn`, which any one liar can cause | `Strike`, which takes two honest complaints |
| freeze for two crashes: one continent, the world | 469, 620 ms | 467, 617 ms |

The left column is a rough trial that was never in this history, so its figures are not ours to repeat. We built the right. The fourth crossing turned out to be free: two crashed seats doubt every polka until they are out of touch, which
takes 392 ms and a crossing or two, and the complaints and halts fit into that. Before, the freezes were 567 and 850 ms (`skidline sim scenarios/findings/two-crashes-metro.toml --races 40 --set game.display_hz=60`, and `-world`).

A liar can still keep a few honest complaints and add its own later. That used to need a `Dismiss`. Now a naming only *allows* a strike for two intervals, and a strike may be of nobody. So a stale one costs everyone one short pause.

## When to complain

With `c` for the frames that a mark takes to cross, and counted beyond the allowance:

| two silent streams are complained of at | freeze: one continent, the world | |
|---|---|---|
| `16 + c`, as one is | not run | by arithmetic, no better than the old 567 and 850 ms |
| `18 − c` | 500, 617 ms | |
| `16 − c`, and at least 10 | 467, 617 ms | chosen |

Near peers complain *later* than far ones, which looks backward. Their four crossings are short, so they can afford to wait out a blip. Four shared blips of 0.3 s (`blips-two-metro.toml`) cost bystanders 2.1%, against 2.9% before, though some are now struck.

We first complained that early of every stream that was as old. Across the world an honest seat whose clock is a few frames behind after a standstill looks just like that, and three liars had one struck. Now the two must have *stopped*.
Then we complained only of the streams that the frame waits for, and the model check showed that to be too few: two peers that each trust their own input can wait for different liars, and neither liar gets a quorum. The slow complaint names them all.

## What "sure" has to mean

A juror decides a frame before it has signed its own verdict. If its clock then stops, no other peer may ever be able to follow. A liar that halts at just that frame gives half of the honest a strike that the other half can't
accept, and nobody a quorum of complaints. So a peer is sure only of what anyone could decide from the cells that it holds, and that comes to be the same for all. Working it out afresh for each datagram made a flooded race cost 21 core-seconds, so it is remembered.

## Wrong guesses

- **That a term could simply stay open.** A suspended seat used to skip to the present. A strike could then go back, and a `Resume` call on it for frames that it had skipped and could never sign. The race stood still for good (one of the first 500 searched). It now skips only
  what no strike can undo.
- **That the roll at the last confirmed frame says which stream to follow.** It is from before that frame's strike. In a standstill a restarted seat's new term would never have been followed. A unit test caught it.
- **That an earlier halt need only be taken if the one that is held is in the way.** The model check found a deadlock among three, since what is in the way changes when a peer lowers its own.
- **That a struck seat must be kept out for 75 frames**, because old marks may still say that it is ready. Those marks are from its last *return*, so the 75 frames count from there. The same rule, doubled for each return in vain, replaced `sponsors`, which
  could lock a seat out for good.
