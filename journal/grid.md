# Karts that are not seats, and a choice in a ranked race

A studio that built a game from the documents could drive bots and a second player at one keyboard, but neither got a place: results, cups and ratings ranked only seats.
Nor could a ranked player pick a kart or a track. [The manual](../docs/grid.md) says what there is now.

The limits set beforehand: no change to the roll or the votes, the same bytes for a race with only seats, and no change to a game that was written for the last release.

## Where the order goes

| option | |
|---|---|
| A guest or a bot is a seat | It works today, and is what `host` does by default. A couch then has two votes that crash together, and each bot costs a process and an upload: see [below](#what-it-costs). |
| The game's payload | It works today too. But no cup, verifier or screen can read it, and nothing moves a removed seat's guests. |
| A field of `Details` | Games write that struct as a literal, so each would have stopped compiling. |
| **A method `Game::order`, and a list in the finish** | Chosen. |
| The order in each checkpoint | It would give voids and abandoned races a full grid. It changes what is voted on, for standings that are no result. |

**The ranking stays the seats'.** The order is made from it, and never the other way, so the league, the rules of places and their arguments are as they were.
The game's order must have its seats as in its ranking. Seats that lost their place go to the end with their guests, and the seats then fill their slots as the final ranking has them.

**A guest has no crossing of its own.** The first idea was that a couch's `finished_at` be that of its last kart. But a record orders a finisher against the other seats by those frames, so a couch that won with one kart
and came last with the other would have lost the win by quitting. So guests share their seat's fate, whichever it is.

**Only seats draw.** A draw is a bit for each seat. A racer between two seats that drew must be level with both, and shares their place.

**The bytes.** A `Tally` is signed in postcard, which has no optional fields, and versions 5 and 6 are read with the live types. Its last field was an `Option`, whose tag is 0 or 1. Tag 2 now says that an order follows.
A new kind of ruling would have touched every match on the end of a race. The pinned datagrams did not change.

**In Bevy** the order is a resource of its own. The scoreboard is in every state's hash, so a field there would have changed the hashes of games that have no bots.

## What the last quorum can still do

The first version believed the finish on how many racers there were. But the last quorum can be one key. A cheater whose rivals had left could have signed 46 bots behind itself, and taken 48 points of a cup
in a race of two, **even in a game with no bots.** So the start now says how many there may be, as it has the teams.

| option | |
|---|---|
| A cup counts only seats if one key signed | No change of format. But when one of two machines leaves, which is common, the other's guest would honestly get nothing. |
| A field in the start | A second trick of encoding, and a change to each place that makes a start. |
| A byte after the teams | It can't be told from the team of a race of one. |
| **Six bits of the start's `setup`** | Chosen. That begins with the settings in the clear, and the interval needs 10 of its 16 bits. Seats that disagree on the number then don't start together, and are told. |

**Not mended:** a record fixes a finisher's place only against seats. If the winner quits after the line and all others but a cheater leave, the cheater can put every bot ahead of the winner, or leave bots out.
The winner's place among the seats holds, and so its rating. Its points in a cup don't. `replay` shows the lie, but a cup runs no replay.
A fix needs the frame at which each guest and bot crossed from the game, and their count in each `Finisher`, which is a change of the log's records.
The test is `the_last_member_cannot_put_bots_ahead_of_a_winner_who_has_gone`.

## The choice, the seed and the queue

- **The choice is text that the league does not read.** If it matched by it, each track would split the queue. An empty one is left out, so a league whose games have none sends and stores what it did.
- **The seed is the hash of the race's name,** which has 64 bits that the league draws after the match. A field of its own would cost 70 bytes a call, and old calls would lack it.
  A party's seed needs a round of commitments, since nobody is trusted. A league already picks the seats.
- **The queue's length** is counted by the matcher twice a second, from the list that it has anyway, and rides on the 202 that a waiting player already gets. Counting in each request would hold the room's lock for the whole queue.
  It is that of one copy. With copies by place, a player who has waited goes on tour, and its number changes with the pool.

## Our own karts

The game's bots are a function of the state, of 10 lines. Mean place of one kart among eight, in 300 races of 30 s:

| against the game's bots | idle 8.00 | an expert 2.52 |
|---|---|---|

| against its like in standard karts | sprinter | cruiser |
|---|---|---|
| experts | 4.42 | 5.09 |
| random thumbs | 4.29 | 4.21 |

The sprinter gains 4% in a boost and loses 3% outside one, and the cruiser the reverse. With 2% for that loss the sprinter was better for everyone: 4.10 against 5.73, and 4.47 against 4.74, in 100 races.

A couch's screen is the middle of a whole picture for each player. The chase camera follows the road, and a kart at the wall was near the edge of half a screen, so a pane's camera is moved toward its kart.

**`--grid` is not the default.** A bot with a seat votes, so two friends with six of those outlast a crash, and two with none are a duel.

## What it costs

Three machines and eight karts, over iroh on loopback, for 20 s. One race each, by the `sent_bytes` of the traces:

| | processes | kB that each sends | kB from the busiest machine |
|---|---|---|---|
| bots with seats | 8 | 665 to 691 | 2,048 |
| `--grid 8` | 3 | 194 to 198 | 198 |
| the same, with three on one couch | 3 | 196 to 224 | 224 |

### Through each interface

By [`data/grid/time.sh`](data/grid/time.sh), in microseconds of the calling thread's CPU. **These are test builds on a busy machine,** so compare within a row, and not between languages:
C and C# had the library at `opt-level` 2, and Rust and Bevy at 1, which makes a signature 40 times slower. [Release builds](figures-of-version-7.md#each-interface) were timed later.

One seat races 60 frames in a party. The small game has 64 bytes of state and 7 bots, and the large one 1 MiB and 47. Each cell is the middle of five processes, without bots and then with them.

| | | all refreshes | reading the result | scoring it | the cup's table |
|---|---|---|---|---|---|
| Rust | small | 28,234, 23,984 | 16,419, 15,530 | 20,793, 21,508 | 8, 54 |
| | large | 55,204, 55,284 | 15,782, 15,925 | 21,455, 21,655 | 54, 62 |
| Bevy | small | 57,572, 53,968 | 16,235, 15,884 | 22,159, 22,856 | 17, 13 |
| | large | 1,762,863, 1,827,344 | 15,776, 15,872 | 21,396, 22,454 | 73, 140 |
| C | small | 32,534, 31,241 | 354, 335 | 437, 424 | 83, 114 |
| | large | 91,870, 84,199 | 348, 362 | 434, 459 | 92, 252 |
| C# | small | 42,601, 43,693 | 1,137, 1,004 | 730, 703 | 1,162, 1,062 |
| | large | 130,288, 125,726 | 904, 862 | 636, 592 | 1,116, 1,228 |

The five differ by up to 35%, and for the table, which is one cold call, by over ten times. So only a table of 48 lines shows any cost. The order is asked for twice in a race, and adds three bytes and one for each racer to the finish.

A league's calls, as the middle of the race's players. Bevy has Rust's `Member`. C#'s figures include Mono's compiling.

| seats, bytes of choice | the call, in bytes | queueing: Rust, C, C# | reading the call, the seed and the choices |
|---|---|---|---|
| 2, none | 863 | 59, 186, 1,209 | 112, 178, 3,202 |
| 12, none | 2,443 | 52, 118, 608 | 115, 203, 2,308 |
| 12, 64 each | 3,403 | 52, 121, 825 | 112, 219, 2,831 |

**Painting a couch,** natively, as the middle of 600 frames of eight karts, in a test build. The two rows ran under different loads.

| | one player | two | three |
|---|---|---|---|
| a whole picture for each, then cut | 32 ms | 1.9 times that | 2.6 times |
| only the pane's columns, as now | 19 ms | 1.4 times | 1.7 times |

Not measured: whether three panes hold 60 frames a second in a release build, a couch on the page, and what the count of the queue costs a league at its peak.
