# W26. A player who was out, and quit in a freeze near the line, kept its place

**State:** fixed. **Found by:** a tester. It was listed under [X12](X-no-fix.md), which is now only about a player who is racing.

## How it showed
A seat was suspended when the race stood still, a second before the last frame. It quit in that freeze. Its kart coasted over the line, and won 8 simulated races of 40.

## Cause
Two things went by a clock that runs 60 frames into a freeze. The leaver dated its quit by it, and so took the crossing for a place that it had earned. And the others had signed their marks for the last frame
before the quit, so those called it heard, which closed its window.

## Fix
A leaver dates its quit by how far the others report the race to be (`policy/player.rs::leaves_at`). A seat that is out in the last frame must be heard after it: by marks from 140 frames on, or at once by its vote on that frame.
A process whose player left before that frame signs no such vote. So silence is the default, and a quit need reach nobody.

A vote only brings the finish sooner, and has its holder call that seat heard. What is recorded follows from the roll alone, so a liar that shows its vote to only some splits nobody.

## Tests
The W26 rows of `crates/lab/tests/bugs/table.rs`. In `quitter-heard-by-a-minority` the quitter was removed in 0 races of 10, and now is in 10.

## Cost

| the wait for the result, median of 10 | before | after |
|---|---|---|
| a seat is out on a slow line, and stays | 0.97 s | 0.72 s |
| it has quit, and all heard that | 5.6 s | 10.4 s |
| it has quit, and a minority heard that | 1.2 s | 10.5 s |
| it dies 0.1 s after the last frame | 1.0 s, and it keeps its place | 11.3 s, and it is last |

Other changes of the same day are in those figures too.

## What failed
The first fix had each peer propose to remove a seat that had reported a leave. A report is unsigned, so two quitters who were heard by different racers split every round, and one that reached three of seven kept its place, in 6 of 6 real races.
A signed leave would still have had to arrive.

With 75 frames in place of 140, two rows failed: a mark calls a seat heard for 60 frames after a freeze.

Without the vote, a seat that was merely out put the result off from 0.7 s to 2.4 s. If two others of four closed the game in that time there was none, in 20 of 20 (`two-close-after-the-finish`).
And the limit on a window was then still 73 frames over, so a seat that died 0.3 s after the line was waited for and then kept. It is now 153.

The vote was first withheld by the settled frame, which the node learns just after the state that it votes on. So it went out, and `quits-while-out-and-deaf-in-a-freeze` caught that.
A seat that is out also skips a vote while its last is unconfirmed. With the finish just after a checkpoint it then cast none, and `two-close-after-the-finish` lost its result on 9 seeds of 20. It now always votes on such a frame.

## A finish with no result burned CPU
Each tick walked the whole window several times. It now bisects a run of silence, and skips to a seat's next decision. The simulation of the searched race that showed it went from 68 s of CPU to 4.2 s, one run each.
