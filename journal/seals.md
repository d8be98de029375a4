# Seals, when verdicts can't decide

> Seals and cuts are gone. [strikes.md](strikes.md) says what replaced them, and why.

A drop needs every juror's word. When two seats fall silent together, or a juror says "had" of an input that never comes,
only the log can go on. The old seal did that too, but a peer sealed on its own timer, and so needed a way to be released.

Now a peer that is stuck only **complains**, which binds it to nothing. A quorum of complaints **condemns** the stream, and is
proof for anyone that it will be cut. Only then does a peer **seal**. So no release is needed, and no liar can make anyone
stop. It costs one more crossing, on a path that a single crash seldom takes.

A verdict beyond a cut reads as "had", since its juror may have settled the input on the strength of it. The model check breaks
both other readings (`model-check.md`).

## A seal that doesn't come

A cut at the most that any sealer holds undoes nothing that a sealer has settled. A seat whose seal is missing may have
settled more. We tried four rules:

| | |
|---|---|
| cut without it after two round trips and 400 ms | Under a flood, the seat left out raced on for over 2 s on frames that were undone. 2 in 4,000 searched races |
| the same, but wait 2 s if several are missing (`a1a6823`) | One slow seat is still left out. A longer wait for one would let a liar freeze the race |
| complain of it, so that it is cut too (`63a7eb2`) | It is suspended at a frame that all share. It costs a round trip more, only when a seal is missing |
| cut without it after two round trips and 700 ms (`f3f9d9d`) | The seat goes back only if it had settled past the cut, and is then suspended like any other |

We kept the third for a while, and it was a mistake. Three liars need only two honest complaints to condemn a seat, and a seal that is
late on a busy line gave them those. Complaining was meant to make sure that a stray is suspended, but a stray falls silent by itself
as soon as it hears of the cut. The last rule deletes a timer and a kind of complaint.

## A seal stops its signer

Sealers hold different amounts of a condemned stream, as its owner chooses. One that holds little stands still while the rest race
on. After a second it has no frames left to sign, and the rest complained of it in turn. So from a condemnation until a second after
its cut, nobody that is heard is complained of, lacked or blamed. The same holds in any stall that has outlasted every deadline.

We thought of raising the limit on signing instead. The mark's `state` caps that at 89 frames, which would have gained 23.

Clocks also stand still for different times then. Three liars could keep the two latest from ever seeing a majority ahead, so those
stayed 150 ms late, were blamed, and sat out. So a clock made up its loss as far as two others were ahead. Two liars
could be those two, and benched a steady seat in 25 races of 32. Now it does so only up to a second past a cut, and
[a charge moves it on](attacks-on-the-roll.md#two-medians).

| `search --adversary --liars 3`, races with a steady seat put out | |
|---|---|
| `528d676` | 70 in 3,000 |
| clocks make up lost time, and relays are asked in turn | 15 in about 2,700 |
| no complaint of a missing seal | 19 in 4,000 |
| none just after a cut | 8 in 4,000 |
| and each peer's own stream goes first, without gaps (`queues.md`) | 1 in 4,000 |
| and nobody is judged after a jump of the clock | 0 in 5,000 |

## Complaints that are left behind

Four honest complaints from a blip condemn nobody. A liar kept them, and added its own on the last lap. We worked through three mends.

- **A condemnation is good only while it is fresh.** The liar then shows it to one peer just in time. That peer seals, nobody else does,
  and it is the new victim. Giving each seal more time moves the edge without removing it, and a cut network can land on it: half have
  sealed, half have passed on, and neither can go on.
- **Complaints go in the marks**, where a liar can't sign one later. But a suspended seat has no marks, and must be able to complain.
- **The log dismisses them.** We chose this, because the log already picks one of two outcomes for everyone. Once the race has passed a
  checkpoint with two complaints of one stream left over, a `Dismiss` voids all complaints and seals. Those that follow name it.

It costs a ruling that no screen waits for, at most once for each checkpoint. A liar can still make the quorum for up to 2 s after the blip.

## Found by the model check and the searches

- A peer that had taken its own input on trust ran on, and never complained of the juror that the others were stuck on.
  It now complains from its last confirmed frame.
- A new life sealed below what its last life had settled. It now first holds what a quorum of the others held when it came,
  and never seals below its snapshot. If frames have stood still for 2 s it votes all the same, or the race would end.
- An owner trusted a juror's report while that juror's "lacked" lay hidden beyond the owner's own seal.
- A peer that had dropped a stream by verdicts took any seal for backed, and so wished for a cut that the others could not reach.
  One liar denied a result that way. It now fetches a condemned stream like the rest, and goes only by what it holds.
- A seal outlived the log's end, when no cut could free it. Two sealers never reached the last frame, and the result lacked them.
- Seals of a seat that had just returned differed below its first frame, which nobody fetches. The cut took four rounds and 2 s.
- Three seats that died together were cut one by one, in 7 s. A complaint now names every seat that has fallen silent.

## Left as it is

Complaints don't age. A liar can keep four honest ones from a stall that passed, add its own later, and have that seat cut
once. A seal names no life, so a replayed one can pass for a new life's, which is then as good as left out.
