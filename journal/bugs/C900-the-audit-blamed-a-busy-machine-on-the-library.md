# C900. The audit blamed the library for inputs that a busy machine had held up

**State:** fixed. **Found by:** the gate.

## How it showed
`bystanders_lose_no_input` failed one run of the gate. A steady seat had not run for 147 ms, had used next to no processor meanwhile, and rightly lost two inputs.
Four more runs of 32 races, at a load of about 200, had two more false alarms.

## Cause
The check excused a loss if the seat had signed a frame later than the rest, and had been woken late at any time in the race. That assumed three things, and each was wrong:

| assumed | seen |
|---|---|
| A busy machine shows in that seat's own wake-ups | It was held within a tick. The other seven had been woken up to 38 ms late, and it only 14 |
| The rest are not held at the same time | All eight were held for 40 to 58 ms |
| The proxy's line is as good as the scenario says | The proxy was held for 81 and then 72 ms |

The rule was also too kind. On a busy machine nearly every seat is woken late once, and then a tick of any length, for any reason, was excused.

## What was done
The check was wrong, and is replaced. A loss is skipped only if holds within eight frames of that input took half of the time that the seat's line has to spare.
The proxy's holds count. The seat's own count if the machine woke some process of the race late, and one of over a second only if another process shared it.
So a seat's own work, a short hold and a long block now excuse nothing. A block of under a second on a busy machine still passes for a hold ([C334](C334-excuses-pass-for-held.md)).
In nine losses of loaded races, holds had taken 0.7 of the spare time or more.

A review found that any hold then excused a far seat, whose line has next to nothing to spare. So the holds must also be over two frames, unless the seat had lost an input in the 3 s before, when its jurors wait for nothing.
On 57 drawn networks, a seat with under 50 ms to spare was paused ten times in the simulator. Pauses of 34 ms lost an input on none, those of 50 ms on two, and those of 67 ms on six.

Tried first: to keep the comparison with the rest, and add the `held` line. That mended only the first row.
The kernel's figures, which the rig uses, were not taken: `skidline race` starts the peers, and the audit does not know their ids.

## Tests
Five spoiled records in `spoil.py` must be flagged: a quiet machine, a short hold, a hold at another time, a long one alone, and 20 ms on a far line. Two more must pass.

## Cost
None.
