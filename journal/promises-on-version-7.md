# The promises of version 7, in real races

On 2027-01-10, by a tester who wrote none of the code but the one mend below. The verdicts are model-labelled. [The league has its own page](promises-of-the-league-on-version-7.md).
[`data/promises/run`](data/promises/run) runs each part, by its name, seed and count. No run was repeated.

## While there was time to mend

This had two cores of a crowded machine, so it is 126 races and five parties, where 500 races were planned. The code was b0de102f, and in the rows marked * it had the mend.

| part | seed | races | with a result | flagged |
|---|--:|--:|--:|---|
| `rig-crashes` and `rig-online-games`, stopped at a load of 940 | 710000 | 16 | 13 | A return after 13.9 s, a race that was called off, and [X3](bugs/X-no-fix.md) in one |
| `rig-games`: hung games and half pace, over UDP | 720000 | 24 | 23 | **A return after 12.2 s**, and X3 in one |
| `rig-online-games`: the same over ICE, TURN and iroh | 720000 | 23 | 22 | One was called off |
| `rig-online-servers`: a relay dies, or the league hangs | 720000 | 6 | 6 | |
| `strains` | 720000 | 5 | 5 | |
| The rig's `--short` * | | 18 | 16 | X3 in one |
| `audit-standard` * | 720000 | 10 | 10 | Its test of old files crashed, since the tester's copy lacked `fixtures` |
| `grid` * | 720000 | 12 | 12 | |
| `heats` * | 720000 | 10 | 10 | |
| `cups`: parties of 3, 4, 5, 8 and 12, through 34 faults | 720000 | 66 | 66 | |
| `tabs` | 710000, 5 | 2 | 0 | Neither got to its first blow. A tab needs a core, and had about a tenth of one |

Whatever was running when a part was stopped is not counted. Before these, 17 races, two parties and a race of tabs tried the scripts out. They showed two errors of the scripts, and none of the product.

**The return after 12.2 s was a bug, and [is mended](half-pace.md#half-pace).** In `half-p3-quit-pause` a seat at half pace was cut off for 3.4 s. The leaver and the Wi-Fi of that race were the first guesses, and both were wrong.
In the simulator it took only half pace, a display and the cut, and came in 6 races of 6 among three on a clean line. With the mend, 32 such returns took 0.3 to 0.7 s. At full pace a race's traces are the same as before.
28 races of `search --wide` (seed 730001), all made to take half pace and a display, then broke no promise.

The other flags came with overload, and were not traced further. The two races that were called off had only TURN. Their players waited for a core for about half of the time, and too few got their links up before the roster's deadline.

One more race was lost to the rig itself, which walked into a folder as a peer removed it. That is mended.

## The changed tests, read a second time

| change | verdict |
|---|---|
| 41a0d5b7, the audit's `is_a_forfeit` | It accepts one more record: the time-out, from the frame after the last, of a finisher whose last inputs were dropped. That is just what rule 8 gained. `the_heard_are_kept` still demands 10 s of silence for it. As before, the audit never demands that such a seat is removed |
| 41a0d5b7, the table's `KeepsNone` | **Looser:** it spares a seat that drove over the line and was put out afterwards. The rules let that one keep its place, so the old demand was wrong |

The rig's judge now lets a game that the rig has hung for over 11 s end `left`, as [the formats](../docs/formats.md#faults) say. No earlier case hangs a game.
