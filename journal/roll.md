# Who races is worked out, not voted on

The first design suspended a seat by a vote. A peer *sealed* a late seat's stream when its own timer ran out, stood still
until the log had ruled, and was let go by a *release*, a *promise* or a *shortcut* if the ruling didn't come. A liar could
therefore stop the race with one message, and each repair was one more timer. The findings, in 20 races each on `503df00`:

| finding | what happened |
|---|---|
| a farewell shown to some (`scapegoat-*`) | honest seats ranked last |
| an offer to return shown to some (`stonewall-*`, `ambush-world`) | no result, or freezes of seconds |
| four lost disks (`second-result`) | two valid results in 20 of 20 |
| a 2 s download (`download-*`) | the player removed in 20 of 20 |
| a full uplink | 29 suspensions, and 7.2 s to get back |
| a slow laptop | removed in 20 of 20 |
| all eight restarted in turn, across the world | no result in 4 of 20 |

Two rules made all of the first kind possible: a peer stopped *before* anything was agreed, and a private timer decided a
shared fact.

## The choice

Each frame of a stream now carries a **mark**: what its signer says of the others. The **roll** is a pure function of the
cells that have counted (`e7958e9`). It suspends, readmits, charges, times the rejoin window in frames, and compares states.
Whoever settles a frame has settled the one before, so nobody can pass a change unaware, and nobody promises anything. To
show two peers different marks is to equivocate, which voids the race with proof.

That deleted the court, lateness reports, private windows, promises, pardons, farewells, releases, the shortcut and the
news. Patching them was not tried again: a trial patch had still left freezes of 7 s.

The log stays for what the streams can't decide: the start, a new life, a cut (`seals.md`), going on after frames have stood
still, and the end. It also *records* the roll's decisions after the fact, because a result must be checkable without the
inputs, and because the quorum shrinks with a removal. Nothing waits for a record.

## What we got wrong on the way

- **Marks are not free.** A changed mark is a new signed run to seven peers. The first version said whom it blamed in every
  frame and had two stages of deadline, and stalled 11% on `jitter` and 15% on `beyond`, only from its own traffic. Blame
  became a bit that toggles once in five refreshes, and what isn't pressing waits for a run that is due anyway (`59bb443`):
  0.89% on `jitter`.
- **A mark can name what doesn't exist.** Three liars of six racing could vouch a seat into a term that the log lacked, and
  nobody could complain of that stream. Asking for more vouchers would have let one liar keep a seat out of a small race.
  Instead a run that names an unknown term is simply not taken in.
- **We held only seats that had raced since a checkpoint to its state.** A divergent seat then escaped by dropping out now and
  then. Every racing seat is held to it, and a suspension no longer clears its record.
- **Records are not harmless.** Restarting all eight in turn needs three or four rulings a second, at 280 ms each across the
  world. A record and an admission that were wished a moment apart split round 0, and the next leaders were dead: 21 of 256
  races lost their quorum. Holding records back after an admission changed nothing (21 of 256). A second round without a
  leader, in which the wishes have converged, did: 0 of 256 (`37a2b9c`).

## One start

Seats that have all lost their disks can't tell a second start from a first. So the roster names each seat's first *life*,
which only a running process knows, and no other life may help to start. A roster that is made beforehand can't, and is
[not raced](bugs/W1-a-race-is-run-twice.md). `start_by` only tells a league when a race that has not begun never will.

## What it costs

A session keeps the rolls of its last three seconds, 145 KB, to see what a cut undoes. Four quiet sessions went from under
640 KiB to 940 KiB. Streams keep only the cells that change; one cell a frame took 2,417 KiB.

Frames can go on under the roll's smaller quorum while the log, which hasn't recorded the removal, has lost its own. That race
has no result unless a voter returns, and its last decisions are never reported.

## The window in a standstill

The roll counted the window in frames, so 5 s of standing still let a seat back in after 15. Timing it by each witness's clock alone
would be simpler, but a liar could then say "unheard" and never "expired", and a result would wait for ever. A restarted witness
would also start afresh. So a window closes by whichever is further on: the frames, or a quorum's `expired` marks.
