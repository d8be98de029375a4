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
| `world`: later than that (`data/open-races/late-for-the-far.toml`) | **4.5%** | 158 ms | with a lag of **9.2**. It was 16% at a lag of 7.9, and other finds make the lag **11** |
| `metro`: late for all, and by relay for one (`late-for-one.toml`) | 1.2% | 74 ms | was 8%. Lag is 7.9 |

Those are old finds. Bred afresh against the present code, in 64 runs of 800 races of 12 s on `b9ec020`, the adversary still gets much more.
The worst race of a run, at the median and in the worst run, had **9 and 15% stall on `metro`, and 23 and 44% on `world`**. The longest freezes were
0.9 and 1.3 s, and the highest median lags 9.6 and 14.3. A race of 12 s makes one budget weigh five times as much as in a whole race. We did not run these for 60 s.

Across the world one dropout stalls the worst screen for 14 to 28 refreshes, and 3% of 15 s is 27. To meet it, a seat would have
to be banned after one honest crash. Less patience for a seat in debt changed nothing that we could measure, and nor did making
it prove itself for longer.

**A liar that is late for a few can't be stopped without giving up something else.** Let X reach everyone but Y just in time, and let Y say that
it gets X only by relay, and late. Either X is withholding from Y, or Y is lying. The other six see exactly the same in both
cases. A rule that benches X in the first case lets one liar bench a well-connected seat in the second, which we promise can't
happen. With three liars the same goes for up to three victims, and with one bad link besides for four. So only what a quorum has
suffered is charged, and the victims are left to choose between stall and lag. For the same reason a seat is never charged while
exactly a quorum is racing.

Dropping an input that *some* jurors lacked has the same flaw, and no juror could then settle at once. We did not build it.

## Bursts from the edge of the map

The `burst` liar met the aim from the seat and with the seven frames that we had tried. Tried from every region with every length, it
did not. It stalled only the two or three farthest seats, in one frame of five to seven, which was too few for a cushion and too few for a
charge. An honest seat whose Wi-Fi sends in clumps of 50 ms did the same on `world`, and nobody had measured that either.

Two races of each of 39 mixes of network, seat and length, and 16 of `world` on displays with a clumpy seat in its best or its worst region:

| | worst burst on `metro` | on `world` | mixes with a lag over 8 | bystanders of the clumpy seat | that seat |
|---|---|---|---|---|---|
| before | 6.4% | 24% | 0 | 6.4% at a lag of 8 or 9 | never suspended |
| the largest cushion after four late spells in 2 s | 2.9% | 47% | 1 | | |
| and one beyond the largest, by the same test | 2.6% | 5.9% | 10 | 1.0% at a lag of 9 or 11 | never suspended |
| and blame as if there were no cushion, for a stream that has just been 4 frames quicker | 1.4% | 3.2% | 2 | the same | never suspended |
| or blame as if the stream came over the longest link | 1.7% | 3.0% | 0 | 0.6 to 1.0% | **sits out half of the race** |

We kept the fourth. The second shows why the cushion alone made things worse: near seats that no longer stalled stopped blaming, so the liar
was never charged. The last stops the script best, but an honest clump and a short burst are the same thing on the wire. A first version of the
fourth compared a stream with its last 4 s, and benched a seat whose route had only become longer.
