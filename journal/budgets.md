# What one seat may cost the others

A liar that is late on purpose looks like a bad line, so the rule can't be about intent. Each peer blames the seats that
stalled its screen, in its marks. A seat is charged what a *quorum* has each suffered, less twice what they suffer from the
usual seat. At 30 refreshes it sits out for 1.5 s, then 16 s, then 64 s, and comes back owing 22. The result records the charges.

The quorum is what keeps three liars and one bad link from benching a rival. The allowance for the usual seat keeps a network
that is bad for all from benching everyone in turn.

## The aim, and where it is missed

The aim was at most 3% stall, 700 ms of freeze and a median lag of 8, whatever one liar does short of equivocating. The scripted
attacks meet it but for one. The adversary (`adversary.md`) doesn't. Its worst finds of 5,000 races were run again for 60 s:

| median of 6 to 24 races | stall | freeze | |
|---|---|---|---|
| `stonewall-world` | 1.6% | 284 ms | |
| `ambush-world`, 15 s as written | **11.5%** | 291 ms | |
| the same, lying for all of 60 s | **4.0%** | 292 ms | |
| `world`: a neighbour's marks belie its reports | 0.5% | 117 ms | was 37%, until any real wait turned a seat firm |
| `world`: up to two frames late for those far from it | 2.8% | 108 ms | was 27%, until such a screen took the largest cushion. Lag is 7.9 |
| `world`: later than that (`data/open-races/late-for-the-far.toml`) | **16%** | 211 ms | other finds make the lag **11** |
| `metro`: late for all, and by relay for one (`late-for-one.toml`) | **8%** | 91 ms | |

Across the world one dropout stalls the worst screen for 14 to 28 refreshes, and 3% of 15 s is 27. To meet it, a seat would have
to be banned after one honest crash. Less patience for a seat in debt changed nothing that we could measure, and nor did making
it prove itself for longer.

**The last two rows can't be mended without giving up something else.** Let X reach everyone but Y just in time, and let Y say that
it gets X only by relay, and late. Either X is withholding from Y, or Y is lying. The other six see exactly the same in both
cases. A rule that benches X in the first case lets one liar bench a well-connected seat in the second, which we promise can't
happen. With three liars the same goes for up to three victims, and with one bad link besides for four. So only what a quorum has
suffered is charged, and the victims are left to choose between stall and lag. For the same reason a seat is never charged while
exactly a quorum is racing.

Dropping an input that *some* jurors lacked has the same flaw, and no juror could then settle at once. We did not build it.
