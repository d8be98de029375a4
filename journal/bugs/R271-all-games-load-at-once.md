# R271. If every game loads for 12 s, all leave

**State:** fixed in version 7, by [the countersignature](../countersigning.md). What is left, below, is of version 6. **Found by:** a tester.

## How it showed
Every game's thread was busy for the same 12 s in mid-race. All ended `left`, with no result.

## Cause
A node takes a game that is gone for longer than the rejoin window for one that has left, whatever the others do.

## What was done
A busy game gives up its seat only once the race has gone on for a window without it (`policy/player.rs::has_game_forfeited`). The race can end sooner than that, so until then a game that has hung fares as a paused process does.
Its node signs no cells, so that the seat is out at the finish. There a seat whose game does not answer is not heard, and the result waits for its window.

## What failed
The window alone let a game that hung for good in a standstill 7 s before the finish keep its place. To shorten it to 4 s only moved that: a tester had one hang 3 s before the finish, and it kept its place in 2 real races of 4.
It also removed a game that loaded for 6 s longer than the rest. Another tester found that 2 s longer could be enough. No number suits both, since the node can't know when the race ends. The others do.

## A hang of 3.5 to 11 s before the finish
That game kept its place, as in version 5. Its node fell behind and reported that it needed a snapshot, which passes for a sign of life. Now a node whose game is away reports that first (`policy/sending.rs::need`).
No report has to say both: the need for a snapshot only brings offers, which are of no use until the game is back. A new process still asks for its first, so that a restart is no slower.

This had been tried with a wait of 3 s, and taken out because the row `no-quorum-beside-the-result` failed. That row was wrong. Its seat 6 has a game that hangs from the start for 22 s, is out from frame 209 to the finish, and ends `left`.
The row demanded a result for that seat, which it had only by this bug: a result that removes a seat does not wait for its next process. Four forms were tried, on 6 seeds of each race.

| reports `Game` before `Snapshot` | the hung game is last | the old row |
|---|---|---|
| never | 0 | 6 |
| once it holds a snapshot that the game has yet to load | 6 | 0 |
| always | 6 | 0 |
| in its first life, or with a snapshot at hand | 6 | 0 |
| only if the game has settled a frame | 6 | 6 |

The last passes both only by leaving the bug in for a game that hangs at the start, so it was not taken. The second lets the node ask for a moment, which may be just at the finish.
The old race is now a row of this bug, and demands that seat 6 is removed. [R4](R4-the-result-and-the-disk.md) has `a-restart-with-a-hung-game-beside-the-result` in its place: the same kill and restart, of a seat that has raced to the end and so is owed the result.

In races of four of about 14 s, with 5 seeds for each of 13 times, a game that hung for good at 6 to 10 s kept its place in 29 of 30, and now in none. Hitches of 6 to 9.5 s that end in time removed nobody.

A tester found a way round: a line that blinks just as the hung game gives up its seat, 11 s into the hang. The node was then a leaver that the rest seemed to need, and asked for a snapshot before anyone had heard of its leave. It kept its place, in 6 real races of 6.
A leaver whose game has hung can load none, and now asks for none (`a-hung-game-forfeits-in-a-blip`).

## What is left
Among three or four, a hung game can keep its place if another seat restarts 2 to 4 s after the finish, as it did with no restart in the last release. Among four that was so in 3 of 16 simulated races, with and without the last fix.
Among three it takes a restart in about the last second before the game gives up its seat. Before the last fix that race had no result. Now the hung game kept its place, and won, in 4 real races of 5. The fix stays, since a blip is far more common. The cause was not traced: **the fix left to try** begins there.
That is the row `a-hung-game-forfeits-beside-a-restart`.

A later tester found two more ways among three or four, each in 4 real races of 4, and in the last release too. No fix was tried for either.
- A rival has a hitch of 2.5 s across the line. By reading, a peer takes a hung seat for unheard only once its own game is over, so this one marks it heard, and among four one such mark is enough.
  That is the row `a-hung-game-and-a-rivals-hitch`. **Left to try:** sign no such mark while one's own game is away.
- One link to the hung game blinks for 1.5 s after the finish. That rival then has no report, and takes a relayed sign of life for the game's. That is the row `a-hung-game-and-one-link-that-blinks`.

## Tests
The R271 rows of `crates/lab/tests/bugs/table.rs`. The rig of `a_seat_that_gains_too_little_on_the_race_asks_for_a_snapshot` never ran its game, and now has it answer. The checker took a game that came back after the result for one that had kept its seat by right, and no longer does.

## Cost
If too many games hang for good, the race ends with no quorum after a minute, and not as deserted after 13 s.
If a game is out at the finish in a hitch, the result may wait until it is back, or for 10 s.
One that hangs in a standstill within 1.6 s of the line crosses it on inputs that were signed by then or are only dropped, and keeps its place, as one that dies there does ([X12](X-no-fix.md)).
A peer that falls behind in a hitch is offered a snapshot only once its game is back, a round trip later. A game that hangs in the last 3.5 s is never out, and crosses the line on its last controls.
A seat that was back from a cut after the finish, in a hitch, was last. The mend for that lets a game keep its place if it hangs in such a cut ([R1005](R1005-back-in-time-with-a-hitch.md)).
A hung game's seat is now removed, so if it is launched again just after the result it is not told, and waits a minute ([R1007](R1007-a-removed-seat-is-launched-too-late.md)). Seat 6 of `no-quorum-beside-the-result` does, which used to get the result.
The result now waits for the hung game's window, and among three a restart in that time loses it ([R842](R842-a-hang-and-a-restart.md)).
