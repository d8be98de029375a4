# Seals, when verdicts can't decide

A drop needs every juror's word. When two seats fall silent together, or a juror says "had" of an input that never comes,
only the log can go on. The old seal did that too, but a peer sealed on its own timer, and so needed a way to be released.

Now a peer that is stuck only **complains**, which binds it to nothing. A quorum of complaints **condemns** the stream, and is
proof for anyone that it will be cut. Only then does a peer **seal**. So no release is needed, and no liar can make anyone
stop. It costs one more crossing, on a path that a single crash seldom takes.

A verdict beyond a cut reads as "had", since its juror may have settled the input on the strength of it. The model check breaks
both other readings (`model-check.md`).

## A seal that doesn't come

A cut at the most that any sealer holds undoes nothing that a sealer has settled. A seat whose seal is missing may have
settled more. We tried three rules:

| | |
|---|---|
| cut without it after two round trips and 400 ms | Under a flood, the seat left out raced on for over 2 s on frames that were undone. 2 in 4,000 searched races |
| the same, but wait 2 s if several are missing (`a1a6823`) | One slow seat is still left out. A longer wait for one would let a liar freeze the race |
| complain of it, so that it is cut too (`63a7eb2`) | It is suspended at a frame that all share. It costs a round trip more, only when a seal is missing |

The last is kept. After 2 s a cut still goes on without a seal that a quorum can't be found to complain of.

## Found by the model check and the searches

- A peer that had taken its own input on trust ran on, and never complained of the juror that the others were stuck on.
  It now complains from its last confirmed frame.
- A new life sealed below what its last life had settled. It now first holds what a quorum of the others held when it came,
  and never seals below its snapshot. If frames have stood still for 2 s it votes all the same, or the race would end.
- An owner trusted a juror's report while that juror's "lacked" lay hidden beyond the owner's own seal.
- A peer that had dropped a stream by verdicts took any seal for backed, and so wished for a cut that the others could not reach.
  One liar denied a result that way. It now fetches a condemned stream like the rest, and goes only by what it holds.
- Three seats that died together were cut one by one, in 7 s. A complaint now names every seat that has fallen silent.

## Left as it is

Complaints don't age. A liar can keep four honest ones from a stall that passed, add its own later, and have that seat cut
once. A seal names no life, so a replayed one can pass for a new life's, which is then as good as left out.
