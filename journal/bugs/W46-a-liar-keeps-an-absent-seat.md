# W46. One liar kept a quitter's seat, and the quitter won

**State:** fixed, while the liars and the absent player are together a minority. **Found by:** the search (race 199 of seed 2701010).

## How it showed
A seat quit while it was cut off, in a race that had shrunk to five. One of the other four gave false hashes. The quitter was never timed out, and its coasting kart won, on 5 seeds of 10.

## Cause
The hashes had nothing to do with it. Every lie that writes its own marks calls a seat heard while its datagrams come (`liar/pen.rs`), and a leaver's do.

A time-out took a quorum of marks. Among five that is all four of the others, so one mark stopped the window. The same held among six or eight whenever only a bare quorum raced.
Elsewhere a withheld quorum costs only the result. Here it gave a wrong one, since a window that doesn't run counts at the finish as the seat's having been heard.
The argument claimed that liars can't keep an absent friend's seat, and the model assumed a quorum of honest racers, which is the case that can't fail.

## Fix
With `m` for a minority, the absent seat is one of the `m`, so at most `m − 1` racers lie. Its window now runs if all racers but `m − 1` miss it, and they are more than `m` (`protocol/roll.rs::needed_to_miss`).
Among an even number with everyone else racing, that is a quorum, as before.

| marks needed | a quitter and a liar among five | the same among six, with one more out | among four | two of four accuse a rival who was out for 1 s |
|---|---|---|---|---|
| a quorum | kept, 10 of 10 | kept, 10 of 10 | kept, 10 of 10 | the same rule as below |
| **chosen** | last, 20 of 20 | last, 20 of 20 | kept | the rival stays, 20 of 20 |

To ask only for `m + 1` marks is simpler, and would mend four players too. It was not built: it lets one team of two remove a rival that nobody honest has missed, which cheaters have a reason to do. What is left gives them nothing:
the quitter has the place that it would have had by staying and idling.

## What is left
A whole minority of liars can still keep an absent seat, as one can among three or four. So can fewer, if no more than `m` good seats race.

Among three no count of marks does better. One juror says heard and one unheard both when a liar shields a dead seat and when it accuses a live one.
We have not shown that no rule does. A seat could be made to prove its presence after the finish with a signature, and voters could refuse a finish without it. That proof would have to reach every good voter once one has it,
and today a liar can replace its votes and presences before they are passed on. A voter that went by its own hearing would let one liar among three deny the result. Neither was built.

## Tests
The W46 rows of `crates/lab/tests/bugs/table.rs`. `a_quitter_among_four_is_last_though_a_liar_calls_it_heard` is expected to fail.
The model's window now draws the liars and who races, for 3 to 12 seats. It has mutants for a quorum, for a majority and for `m` marks.

## Cost
Among five, three seats can time out a suspended one, where it took four. Among eight, four can while at most six race, where it took five. Those are still more than can be faulty. But so many liars could only deny a result before, and can now become a quorum of the rest.

The lab's `hide_fork` relied on the old count. Three such liars were out together, each unheard by four of the other five, and were now timed out before they could fork. A gang now stops padding after 6 s, where it was 10, since its return takes up to 4 s. With 9 s it was still too late.
A second reader accepted the 6 s: the test's seeds and demands are the same, though a gang now brings less padding.
