# A window that has closed stays closed

## The problem

In `away-while-restarts-stop-the-finish`, seats 5 and 6 are dead for 16 s while new processes hold the race up. Version 6 gave no result in 30 races of 30. Version 7 finished 10 of them, and removed neither seat.
Seat 5 had been out for 200 frames, came back, countersigned, and was fourth of eight. Six voters had been in touch all that time, and each had seen its window close.

That was filed under [X8](bugs/X-no-fix.md), "no quorum saw it away". But a quorum had. The wrong assumption was **that a closed window reaches the roll before the seat can come back.** It does while frames run.
In a standstill no mark is signed, and the first datagram from the seat set every count back to 0. Version 6 has the same hole: in `back-too-late-from-a-standstill` it keeps three seats that were cut off for 13 s.

## The rule

A voter that has missed a seat for its window goes on saying so until the roll has had those marks (`Witness::too_late`). There are then three cases.

| when the race goes on, the seat | what removes it |
|---|---|
| is out, or still active, with frames to come | The marks. The roll now times out an active seat too, on a quorum's marks. |
| is awaited at the finish | It is overdue as before, and its countersignature is not taken in. |
| drove in the last frame | A record from the frame after the last. It keeps its place if it had crossed the line, as it would in a running race. |

Voters can differ on a seat that is back just as its window closes. Each gives way after 60 decided frames, or at the finish after a leader's round has failed. So a split costs time, and no result.

## The options

| | outcome |
|---|---|
| Refuse to admit a seat that is too late | Built first. No wrong answer, but no result either: it is the late seat's answer that lets the other new processes past their last lives' words. |
| Hold the window closed for good | A split of the voters would leave the seat neither in nor out. Not built. |
| Let the log remove it in the standstill | That would end [R22](bugs/R22-new-process-may-not-halt.md) after 10 s too. But a seat that is only cut off may have settled frames on the words of the dead, and they would be undone. Not built. |
| Leave a seat that drove in the last frame alone | Its place is right either way if it has crossed the line. But P15 says that it is removed, and one that has not crossed must be last. |
| Date the last case by the certificate | It removed a seat that had seen the finish (`paused-just-after-the-finish`). It now goes by the voter's own last frame, and spares a seat that voted on it and then went. |
| Time out an active seat by as few marks as a suspended one (`4351253b`) | One liar of five could not keep it. But three liars of five, or four of seven, could remove every honest racer in one frame. The mutant `fewer_time_out_a_racer` is that rule. |
| Count any beat in touch with a quorum, as for a suspended seat | **A wrong answer, which a reader found.** To be in touch takes one peer's word for whom it hears. With all honest links cut for 13 s, one liar had every voter's windows close on every other, and won alone (`a-liar-says-that-it-hears-everyone`). Such counts used to end with the cut. The model had only one seat away, and the checker passed the race. |

So a voter must hear a quorum by its own links, and the marks of seats that go in the same step don't count.
And it takes a quorum of marks. The price is that liars who deny one can keep a seat that went and came back within one standstill, as in version 6. It has missed no frame.

## What it costs

`replay` can't confirm the removal of a seat that drove in the last frame, since no input shows it. It accepts only a time-out, and names the seat as unconfirmed if that costs a place.
To ask for marks would prove no more, since the quorum that signs the record could sign those.

Two released tests demanded the hole. In `resigned-and-recovered` a seat that is paused for 31 s had to get the result. It must now be removed, and `resigned-and-recovered-in-time` has the old demand for a pause within the window.
A test of the roll had `expired` remove no active seat, which it now demands of version 6 alone.

The row first demanded that any result removes both seats, on 7 seeds. On 20 that failed twice. In the race that was traced, seat 6 had crossed the line on its own inputs, and was struck 6 frames later.
No finish has ever waited for such a seat, and a removal would leave it its place. In two others it had signed every frame of the race, and the result came before it was back. The row now spares just those cases.
The checker spared them too, but went by how far the race had signed. It was made to go by the seat's own inputs too, on the guess that in a stall those are further on.
That could spare no further race, since how far the race has signed is the most that any seat has, so it is deleted.

## What is left

A window runs only at a voter that is in touch with a quorum. In `window-stops-in-a-standstill` four of eight are paused for 14 of the 20 s for which a seat is dead. To them it looks the same as a seat that died a second before they woke.
Only the seat's own disk could tell, and it may be empty.
