# No more words among an odd number

## The problem
A frame stands on the words of over half of the members. Among five, two such sets share one seat. So one liar that signs two inputs, while a cut halves the rest, has each side settle its own ([X5](bugs/X-no-fix.md)).

## What was tried
A frame stood only on a quorum's words: four of five, or five of seven. These are simulated races of five, and the medians of 4 to 8 for each figure.

| | over half, as it is | a quorum |
|---|---|---|
| `twin-among-five` | frames are undone | holds on 20 seeds |
| across the world: lag, and stall | 13.2 frames, 0.22% | 13.9 frames, 0.55% |
| one continent: lag | 6.4 | 6.4 |
| two liars send one or two rivals no words: their stall, and lag | 0%, 6.4 frames | **83%, 53 frames**, and the race has a result |

## Why it was taken out
The last row is the worse bug. Two friends could blind their rivals in any race of five, on a perfect network, and have the win counted. The old one takes a cut that halves the honest seats, and
gives no result: neither side has a quorum, and a seat that crosses over brings the proof.

No rule gives both. Two liars can show two honest seats just what those would see behind the cut, with the third honest seat in the part of the forker. So those two either settle in both runs, or starve in both.
Only words that could be passed on would tell the runs apart, and liars can give those late.

`a_minority_of_five_starves_no_rivals_game` in `crates/lab/tests/kept_back.rs` holds the choice.
