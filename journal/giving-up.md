# Giving up is agreed

## The problem

A quorum is five of seven and four of five, so at those sizes a minority of liars can stop a race. That only denies a result, which the threat model allows. But each peer gave up by its
own clock after 30 s. In one of 17,500 races with three keys the adversary came back just as the first honest peer had gone, and helped the other three to time it out. So an honest,
timely player was ranked last.

The same fear had shaped another rule. Any settled frame set the patience back to 30 s, because a peer that gave up on a crawling race might be removed when it recovered. So a race
under a flood, at a frame every few seconds, never ended, and two mends to `Resume` had to stay out because they made one such race crawl instead of stop.

## What we considered

These were weighed by argument. Only the last was built, since each of the others has a schedule that beats it.

| design | what beats it |
|---|---|
| More patience | The liars wait longer. |
| Don't time out a seat that went during a standstill | Its kart still stands, so it is last in the game's own ranking. |
| Go when another says that it has gone, if one has waited nearly as long | The liars say so to one peer just above "nearly", and give the rest a frame. |
| The same with a threshold that falls with each report, as in Dolev and Strong | Sound only if the reports are signed, and then a count does as well with no timing. |
| A ruling in the log | It needs the quorum that is being withheld. |
| **A signed resignation that binds nobody, and a majority of them that binds everyone** | See the price below. |

## The rule

After 30 s a peer signs a `Resignation`, and races on. Whoever holds them from a majority passes them on and goes. Two details each close a gap.

- The threshold is a majority, and not one more than the liars. Among eight that is five, so one honest peer with a bad line and three liars can't end a race.
- They count against the members of any height, and never expire. With an expiry, or with only the present members, liars complete the count at one peer just as it stops counting at another.

A peer must still end when too few honest seats are left to make a majority. It goes alone after 30 s if it hears no majority, as before, and otherwise after 35 s. If it were among
a timely honest majority, that would have resigned by then.

With that, giving up on a crawl is safe. A frame now earns back 250 ms of patience instead of all of it. `flood-crawl-three` ends, and both mends are back in.
Each checkpoint's frame still restores all of it, so a race can crawl on at two frames a second. It then finishes, but later than the simulator waits, and the search calls that a hang.

## Wrong guesses

At first the fruitless clock ran while a *majority* was in touch, and not only a quorum, so that liars could not switch it on and off. We took that for needless, since the honest seats'
reports tell each other of any liar that one of them hears. [It was not](attacks-on-the-argument.md#the-second-round), and the clock goes by a majority again.

The next search flagged 33 of 12,400 races for giving up too soon, and we blamed that clock. Putting it back changed almost none of them. They were restarted processes that nobody could admit any more, which went with
the majority a few seconds after they had begun. Such a process now waits out its own 30 s, as it did before.

## The price

A resignation can't be taken back. If honest peers resign and the race recovers in the next moment, liars can add their own later and end it with no result. That needs 30 s without a
working quorum first. And a race that is stuck with a majority in touch, of whom some will not resign, ends after 35 s and not 30.

## What was not shown

The adversary's race (`three-of-seven-outwait-a-rival` at `c91fdf5`) had stopped failing through unrelated changes of timing before this was built, so it proves nothing either way. The tests in
`crates/sync/src/node/tests/ending.rs` hold one peer to each clause.
