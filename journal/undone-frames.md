# When the answers are overdue, stall

The search flagged about 130 of 55,000 races for more than 2 shown frames that were undone, and 30 for a good line that took a longer delay.
We printed each peer's line at the moment that it went back, in all of them. Four assumptions were wrong.

| the assumption | what broke it | the rule now |
|---|---|---|
| A mean round trip says how far a juror is. | A pause, a queue or 16 frames of one link's outage made a near seat firm, and a good duellist took the other's delay. | Distance is the least that the mean has been. Near jurors must fail a seat for a second. A duellist takes no delay. |
| One juror's word is enough. | That juror was cut off too, or was the last that could have had the input, and crashed. An input that can't be dropped needed no word at all. | It watches the trip of as many jurors as a quorum can spare, and at least two. |
| An acknowledgement means that no strike is coming. | Peers that had halted acknowledged a backlog, and the naming came a moment later. | A report says how far its sender has decided, or that it has halted. |
| Late answers from everyone are this line's fault. | The votes of a strike filled every line. Among three, both others were poor. | Nothing is measured during a strike. A juror that was late by itself tells nothing. |

[The protocol](../docs/rules.md#when-a-frame-is-final) has the rule. A frame *stands* once enough others have decided it. Waiting for that always would cost a
crossing in every frame, so a racer waits for it only while its answers are overdue. All the work was in *overdue*.

## What was tried

Stall on 60 Hz displays, in 8 to 24 races from seed 8800. The figures are medians, or means where they have three digits.

| | cost | |
|---|---|---|
| Overdue by the usual trip of that same juror, with a flaw that took late reports for relays | `world` 0.34 to 2.6% | It goes by the next juror's usual trip, so that one link can't cause it: 0.28%. |
| Overdue just after its own spike | `wifi`, worst seat, 0.59 to 0.64% | Reports that a spike held back are passed over: 0.59%. |
| Overdue during a ruling's votes | `crash` 0 to 0.03%, and two crashes froze for 517 ms | More patience then, and none needed after a halt: 0 and 467 ms. |
| A frame with a drop always waits until a juror holds the verdict | `wifi`, bystanders, 0.03 to 0.25% | Not kept. A report in every beat from those who lack an input made it 0.22%. |
| The same from the fourth drop on | 0.08 to 0.11% | Not kept. |
| The same until the screen's last guess | mean 0.101 to 0.118% | A frame less is free: 0.101%. Before any of this it was 0.084%, which 24 races can't tell apart. |

The field was one byte at first, counted back from the highest frame held. A liar that signed far ahead then made everyone look halted, and the race stood still.

## What is left

**A second failure within a few frames of the first.** A juror drops another's input on its own verdict, or holds a cell that nobody else got, and its own line fails before
any answer could be overdue. The rest can't decide that frame, and strike before it. Of the 130 races nine still do that, with 3 to 7 frames undone, and the checker flags them.
`data/open-races/cut-off-just-before-its-verdict.toml` is one. The fourth row above would close those with a drop, at several times the bystanders' stall.

**Two lines that fail in the very same frame** did it in 10 of 2,100 searched races, with 3 to 11 frames. The two hear each other, and only the rest could tell them, a round trip
later. The checker used to let any number pass there. It now allows the allowance, or 2 and that round trip.

A better way may be a strike that takes a seat off the *jury* from its frame, and lets the remaining jurors' verdicts decide its inputs from there. The
history would then mostly be the one that the struck seat showed. That changes the argument, and we did not try it.

## Who still sits out

The checker no longer excuses a seat for being far from the others, and no race of about 650 on far or spiky lines needed that. It still excuses one that has spent
its budget twice. Without that, one of them was flagged (an allowance of 4 frames on links of 125 ms), and so was a seat that crashes every 7 s.

One changed race showed a hole that was there before. A seat that had dropped out went on deciding by verdicts that it never signed, took those frames for
*sure*, and so never halted where the other could follow. It now looks back to its last input. And a peer whose clock marks time complains of a seat that is
out of touch, whose stream would otherwise never grow overdue.
