# R271. If every game loads for 12 s, all leave

**State:** fixed, but for a hang that begins 3.5 to 11 s before the finish. **Found by:** a tester.

## How it showed
Every game's thread was busy for the same 12 s in mid-race. All ended `left`, with no result.

## Cause
A node takes a game that is gone for longer than the rejoin window for one that has left, whatever the others do.

## What was done
A busy game gives up its seat only once the race has gone on for a window without it (`policy/ending.rs::has_game_forfeited`). The race can end sooner than that, so until then a game that has hung fares as a paused process does.
Its node signs no cells, so that the seat is out at the finish. There a seat whose game does not answer is not heard, and the result waits for its window.

## What failed
The window alone let a game that hung for good in a standstill 7 s before the finish keep its place. To shorten it to 4 s only moved that: a tester had one hang 3 s before the finish, and it kept its place in 2 real races of 4.
It also removed a game that loaded for 6 s longer than the rest. Another tester found that 2 s longer could be enough. No number suits both, since the node can't know when the race ends. The others do.

## What is left
A game that hangs for good 3.5 to 11 s before the finish keeps its place, as in version 5. Its node falls behind and reports that it needs a snapshot, which passes for a sign of life.
To report its game after 3 s mended that, but cost a restarted seat with a hung game its result (`no-quorum-beside-the-result`), and was taken out. **The fix left to try** is a report that says both.
`a_game_that_hangs_for_good_shortly_before_the_line_is_last` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Tests
The R271 rows of `crates/lab/tests/bugs/table.rs`. The checker took a game that came back after the result for one that had kept its seat by right, and no longer does.

## Cost
If too many games hang for good, the race ends with no quorum after a minute, and not as deserted after 13 s.
If a game is out at the finish in a hitch, the result may wait until it is back, or for 10 s.
One that hangs in a standstill within 1.6 s of the line crosses it on inputs that were signed by then or are only dropped, and keeps its place, as one that dies there does ([X12](X-no-fix.md)).
