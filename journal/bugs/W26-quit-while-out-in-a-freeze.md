# W26. A player who was out, and quit in a freeze near the line, kept its place

**State:** fixed in part: where a quorum hears the quit. **Found by:** a tester. It was listed under [X12](X-no-fix.md), which is now only about a player who is racing.

## How it showed
A seat was suspended when the race stood still, a second before the last frame. It quit in that freeze. Its kart coasted over the line, and won 8 simulated races of 40.

## Cause
Two things went by a clock that runs 60 frames into a freeze. The leaver dated its quit by it, and so took the crossing for a place that it had earned. And the others had signed their marks for the last frame
before the quit, so those called it heard, which closed its window.

## Fix
A leaver dates its quit by how far the others report the race to be (`policy/ending.rs::leaves_at`). Before the finish, a peer proposes to remove each awaited seat that reported a leave before the race came to its crossing, or to the last frame
(`policy/proposals.rs::last_leaves`). One that saw the finish before its player left reports no leave, so closing the game then costs no place.

## Tests
The W26 rows of `crates/lab/tests/bugs/table.rs`. `quits-while-out-in-a-freeze` kept the quitter on 20 seeds of 20, and now on none of 40. `out-at-the-finish-and-closes-after-it` holds the other side. The other three are a second tester's, and failed in most of its real races.

## Cost
One more ruling before such a finish: 70 ms in that race. The removal can take away a voter that the finish needs, if as many others die at the line as the race can spare. So does any leave that comes sooner.
The wire is unchanged, and `replay` confirms what it did before.

## What failed
The tighter date alone changed nothing, and nor did the removal alone. At first a leave counted whenever it came. The row `no-quorum-beside-the-result` caught that: a seat whose game had hung left 5 s after the last frame, and was removed. A report is unsigned, so a cheater can show its leave to only some. Every peer therefore accepts the finish without that removal, and a cheater can keep its place, as it can by staying.

A tester then broke that in three ways. Two quitters who were heard by different racers had each side propose its own removal for ever, so there was no result: it now goes only in the first rounds.
The removal waited for the quitter's vote on the last frame, which one that is out may skip: the voters now date the leave themselves. And a quitter that heard nobody fell back on its clock.

A third tester had the quitter reach only three of seven. It keeps its place, in 6 of 6 real races, as it did before. Three can be liars, so the rest can't take their word: that needs a leave that is signed and dated, which is a new message.
`quitter-heard-by-a-minority` is expected to fail.
