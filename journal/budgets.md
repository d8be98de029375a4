# What one seat may cost the others

A liar that is late on purpose looks like a bad line, so the rule can't be about intent. Each peer blames the seats that
stalled its screen, in its marks. A seat is charged what a *quorum* has each suffered, less twice what they suffer from the
usual seat. At 30 refreshes it sits out for 2 s, then 16 s, then 64 s, and comes back owing 22. The result records the charges.

The quorum is what keeps three liars and one bad link from benching a rival. The allowance for the usual seat keeps a network
that is bad for all from benching everyone in turn.

## The aim, and where it is missed

The aim was at most 3% stall, 700 ms of freeze and a median lag of 8, whatever one liar does short of equivocating. The scripted
attacks meet it but for one. The adversary (`adversary.md`) doesn't: its worst finds of 1,500 races, run again for 60 s:

| | stall | freeze |
|---|---|---|
| `stonewall-world` | 1.9%, at worst 2.6% | 308 ms |
| `ambush-world`, 15 s as written | **12%** | 375 ms |
| the same, lying for all of 60 s | **4.3%** | 375 ms |
| the adversary on `metro`: silent, and in bunches, to some | 2.9%, at worst **3.4%** | at worst **721 ms** |
| the adversary on `world`: the same | **3.1%** | at worst **823 ms** |
| the adversary on `world`: late only for those far from it | **28%**, and charged nothing | 156 ms |

Across the world one dropout stalls the worst screen for 14 to 28 refreshes, and 3% of 15 s is 27. To meet it, a seat would have
to be banned after one honest crash. Less patience for a seat in debt changed nothing that we could measure. Making it prove
itself for longer didn't either, but it does keep a seat with a full uplink from returning too soon and earning 16 s: that fell
from 15 to 1 of 80 races.

**The last row is a hole in the design.** The liar is in time for its neighbours, so its inputs count, and the rest get them by
relay, late. Four or fewer suffer, which can't be told from three liars and one bad link. Charging what four have suffered would only
move the liar to three victims. Dropping an input that *some* jurors lacked would end it, but then no juror could settle at once.
We did not build that. For the same reason a seat is never charged while exactly a quorum is racing.
