# R23. Two hung games and a restart left five with no result

**State:** fixed. **Found by:** a tester.

## How it showed
Of five, one game hung for 14 s and another for good. A third seat restarted just after the first had woken. Nobody had a result, in 2 of 2 real races and 8 of 8 simulated ones. The last release had one in 5 of 5.

## Cause
A mend for [W13](W13-quitter-keeps-its-place.md) let a hung game go as soon as the rest were a bare quorum, as being of no use. But it can still vote, and the restart needed its vote.

## Fix
It allows for one of the rest to fail, as any leaver does. Its window runs though it is heard, as that of any suspended leaver.

## Tests
The R23 row of `crates/lab/tests/bugs/table.rs`.

## Cost
A hung game's process can stay for longer: until the log has removed it.

## What failed
At first it still went early where it was in the way of other leavers. To delete that exception lost the result of `two-hung-games-and-two-leavers`, in 8 of 8.
A tester then lost one where the hung game went too late for the leaver, and would have woken in time: `hung-game-and-a-leaver`. The mend for that lost another, which the search found: `three-hung-games-a-leaver-and-a-cut`.
The exception is gone now that leavers stay while they are needed ([R3](R3-polite-leave-costs-the-result.md)).
