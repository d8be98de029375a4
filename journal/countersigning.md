# A place counts only if its player has signed for it

## The problem

In version 6 a game that hung or died before the line could keep its place, and win. With one fault that was mended several times over ([R271](bugs/R271-all-games-load-at-once.md), [R1005](bugs/R1005-back-in-time-with-a-hitch.md),
[W46](bugs/W46-a-liar-keeps-an-absent-seat.md), [W421](bugs/W421-dead-before-the-finish.md)), and each mend traded one case for another. With a second fault round the finish, 67 of 600 simulated races were ranked wrongly, 33 of them with no liar.
On another seed it was 24 of 150. The checker flagged 4 of the 67.

The assumption beneath all those mends was wrong: **that a place is kept unless a quorum proves absence, and that to be heard is to be there.** Absence can't be signed. And a node is heard when its game has hung, through a relay, in a blink, or on a liar's word.

## The rule

A seat that nobody drove in the last frame keeps its place only by countersigning that frame's certificate. It signs only while its game runs and its player is there. A voter accepts the finish only with that signature of each such member,
and votes to remove one that has had its window. `finish/absentees.rs` has the rule, with its own inputs, so that the model runs it. `policy/countersigning.rs` says who signs. [The rules](../docs/rules.md#finishing) have it in full.

It is the rule of the start, turned round. Every quorum has an honest voter, so no place is kept without the seat's own signature, whatever liars say they hear. A timely seat's signature reaches every honest voter, who then refuses its removal.
Signatures only accumulate and are passed on, so a liar who shows one late can spoil one round. Timers say only when to stop waiting.

It deletes `windows_closed`, `SIGNED_AHEAD`, `late_removals`, `heard_after_finish`, `awaits_window`, `has_missed_the_finish`, `gameless`, `just_back` and the last chance of `to_bring_back`. No place depends on a frame after the finish any more.

## The options

| a seat keeps its place | outcome |
|---|---|
| unless marks time it out (version 6) | 67 wrong of 600. |
| unless a voter does not hear it itself | Built for [W46](bugs/W46-a-liar-keeps-an-absent-seat.md). One liar of four could deny the result, in 10 races of 10. |
| by its vote on the last state | It mended the five open races. But a seat that voted straight after a load hid a fork in 2 races of 10, and one that was back in time with a slow snapshot was last in 5 of 5 (`back-in-time-with-a-big-state`). The signature must not need the state. |
| by a countersignature or that vote ([the trial](data/countersign-trial.patch), on version 6) | 0 wrong of 600. Its first timer stopped too soon, in 2 searched races of 300. |
| **by a countersignature alone** | Below. |

The trial, on 600 races of 3 to 8 seats with one fault round the finish and mostly a second:

| | races | wrong in version 6 | wrong with the trial | no result, both | last frame to result, median and worst |
|---|--:|--:|--:|--:|---|
| a game hangs | 280 | 51 | 0 | 3 | 10.5 and 13.5 s, then 10.7 and 18.5 |
| a player dies | 154 | 16 | 0 | 22 | 6.1 and 10.3 s, then 5.5 and 9.3 |
| back in time | 166 | 0 | 0 | 4 | 3.2 and 8.4 s, the same |

## Where it differs from the trial

The first six were found by reading, and each has a test in `node/tests/countersigning.rs` or the roll's tests. No race was run to show them on the trial.

- **A vote keeps no place.** A seat's votes share a few places and replace one another, so they don't only accumulate. With one kind of signature, a leaver no longer has to hold back its vote either.
- **The wait runs from the certificate,** and not from the last frame. Nobody can sign before it, so liars who kept back their votes could have run the window down. It is a second longer than a window, for a seat that is just in time to get the certificate and answer.
- **Each seat is removed when it is due.** The trial waited for all. A seat whose window had closed could then come back and sign while another's hung game held the record up, against the fourth promise.
  Seats that went together fall due in another order at each voter, so a proposal waits for any that is due within half a second.
- **To be readmitted is not to be there.** Among three, one liar's mark brings a dead seat back for 30 frames. If those had the last frame, or its kart's crossing, it needed no signature. A return now counts from the first input of a player who has not left (`Roll::undriven_since`).
- **The game must have run after the certificate.** The trial asked that it had run in the last moment, which a new process passes before its game has run at all.
- **A voter whose game has hung seconds a removal** that more have prevoted than can be liars. It can't know the last frame, and among four the rest may need it. In version 6 it could go by the roll.
- **A no-show is out from the first frame.** The model found that one which came only to say that it had left was dated from then. To mend it deleted a special case.
- **An absence is made up.** The wait ran on while a seat was cut off, and had no certificate to sign. One that was back in time with its game in a hitch was then last, in 9 races of 9, and in none with version 6.
  It is now given the beats that it lost, once it is back, and a window of them at most. [The attacks](attacks-on-version-7.md) have the options.

## The row that failed

In `finish-waits-for-a-seat-that-dies-twice` a peer gave up 9 s too soon, with the trial and at first here. The seat is back for 0.3 s, countersigns, and dies again. So no signature is awaited, but the finish still waits a window for any proof of a fork that it may bring.
Version 6 had waited for its window too, and only that wait had earned patience. The wrong guess was that the new timer did not earn it. Now a beat of either wait earns what a frame would. The row passes on 20 seeds of 20.

An absence that is made up to a seat does not include the time for which it had left. Otherwise the hung game of `no-quorum-beside-the-result`, which gives up its seat and is launched again, kept its place after 22 s away.

A player who quit 45 ms before its own screen had the last frame was last, on 1 seed of 20 of `unheard-and-quits-after-the-finish`. Version 6 had dated that by the frames decided, and so does this now, for a second after the last.

## A beat is not always a frame

The timers first counted beats. A voter with a display of 30 Hz on one thread takes half as many, so its window took 20 s. In `paused-through-a-standstill` the quorum needed its vote, and a seat that had been away for 12 s kept its place.
In version 6 the roll's frames had covered for that. Each beat now counts for the frames of time since the last (`pacer/spans.rs`).

## Behind a full relay

One seed of each row had passed. On twenty, `restart-behind-a-busy-relay` ranked a seat last that was heard throughout, which version 6 did not: three seats are heard only through one whose uplink is full.
The argument takes a timely seat, and this one is not. A presence is made anew all the time, so one copy gets through. A countersignature is made once, and first needs the certificate.

| | wrongly last | no result |
|---|--:|--:|
| as first built | 3 of 20 | 0 |
| a countersignature goes however full the line is | 2 of 20 | 0 |
| and a certificate need not be believed to be signed | 9 of 60 | 0 |
| and the last votes go likewise, to everyone | 0 of 60 | 3 |
| **the same, only to seats that have yet to countersign** | 0 of 80 | 0 |

Only the last votes made a difference that these counts show. To push them to everyone lost results, and let liars add to anyone's upload with votes on other frames.

## On fresh seeds

Version 6 and commit `27e72b3a` ran the same 6,000 draws of the trial's kind, on a seed that nothing had been tuned to. Each was judged by its draw and its signed result, and not by the checker.

| | races | wrong: version 6, now | no result: version 6, now | last frame to result, median and worst: version 6 | now |
|---|--:|--:|--:|---|---|
| a game hangs | 3,039 | 599, **0** | 35, 35 | 10.5 and 14.0 s | 11.8 and 19.1 |
| a player dies | 1,465 | 160, **0** | 154, 152 | 6.1 and 10.3 s | 5.6 and 9.9 |
| back in time | 1,496 | 0, 0 | 24, 24 | 3.0 and 10.1 s | 3.0 and 9.7 |

Three races gained a result, and one lost it: a hung game and a restart among three. By reading that is [R842](bugs/R842-a-hang-and-a-restart.md), which the longer wait gives a second more in which to happen.
The first 3,018 of these draws had also run on `1f6a20dc`, four small changes earlier, with no wrong place, and 109 races without a result against 108.
With no fault, 20 races of eight at 70 ms waited 420 ms for the result at the median, and 423 ms in version 6.

The seven new rows of W46, R271 and R1005 also ran twice each as real processes, on `1f6a20dc`. The seat that was gone was removed in each, and the one that was back in time with a big state was not. [The checker](join/checker-and-tables.md#a-checker-that-sees-a-wrong-place) now flags a wrong place.

## A death just before the line

In race 546 of the population's seed 9300611, seat 3 of four died at frame 3554. Its kart coasted over the line at 3577, on dropped inputs, and it was suspended from 3584. It won, here and in version 6, and never countersigned.
The wrong assumption was **that a seat is driven until it is put out.** It is so only until its last input that counts, which can be 30 frames sooner. `Roll::undriven_since` now says that, and all that decides a place already went by it.
So such a seat is awaited, and is no finisher if the roll times it out before the end. So is one that is never put out, since the race ends within those 30 frames.

| option | outcome |
|---|---|
| Await only a seat that has crossed the line on dropped inputs | Not built. A game with no line would still be won by a dead leader. |
| Date `idle_since` from the first drop | Not built. Removals would be dated before frames in which the kart still played, and a leaver's place would move too. |
| **Go by the last input that counted, and date removals as before** | Built. No field is new. |

With it, `search --endings` found no broken promise in 300 races of seed 1. The 6,000 draws above are from before it.
A race in which every input of the last frame counts waits for nothing. A live seat whose last input is dropped, and which had not crossed the line, answers the certificate, which takes a round trip.
A player who quits within half a second of the line, just as its inputs are dropped, has still left only from the first mark that counts.

## What it costs

- A message for each checkpoint from a seat that is out. A race in which all drive the last frame sends none, and waits for nothing.
- The result waits 11.2 s for a game that has hung, where it waited about 10.5. A rival's restart or hitch stops that clock. If that seat is also cut off for a while after the finish, the wait is as much longer, and 21.2 s at most.
- A seat that is out and deaf through all of that wait is last, though it is heard. So is one whose game is away for all of it.
- A player who quits while out is removed as timed out, after its window, and no longer brought back at the finish to say that it has left.

## What it does not mend

A liar who is needed for the quorum can still deny the result, and a friend with the key can still sign. A signature that comes after the window, but before the removal is ruled, keeps the place.
[R842](bugs/R842-a-hang-and-a-restart.md) and [W253](bugs/W253-a-hung-duellist-takes-a-word.md) are as they were. A kart that crosses the line on its own signed inputs in a freeze ([X12](bugs/X-no-fix.md)) is no bug by this rule.
