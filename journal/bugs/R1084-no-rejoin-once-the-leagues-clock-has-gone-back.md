# R1084. Once the league's clock had gone back, a crashed player did not rejoin

**State:** fixed, unless the player's clock has gone back too. **Found by:** a tester.

## How it showed
The league's clock was set back by two hours between two races. A player who crashed in the second ran `join` again at once, queued, and was ranked last, in 6 of 6. The last release does the same.

## Cause
Only the latest race is rejoined, and that was taken to be the one with the greatest name. A name is the time of the call by the league's clock.

## Fix
If that race is not on, the one whose call was saved last is looked at too (`crates/ranked/src/folder.rs`). To go by the files alone would fail likewise when the player's own clock goes back.

## Tests
`the_last_race_is_rejoined_though_either_clock_has_gone_back` in `crates/ranked/src/folder/tests.rs`.

## Cost
A `join` that rejoins nothing by name looks at the date of every saved call. In a folder that was copied without its dates, it may first try a race that this player never saw the end of.
