# D72. `league bots --out` refused to run twice in one folder

**State:** fixed. **Found by:** a tester.

## How it showed
The README's `skidline league bots --out demo` exited 2 the second time.

## Cause
It took any league in that folder for one that it must not touch.

## Fix
An earlier league of bots moves to `earlier-N/`, as an earlier run of `race` does (`trials/bots/earlier.rs`). Its database is first closed, so that it is whole in one file.
It still refuses a league that is not one of bots, and one that is being served.

A trial also holds a lock on `bots.lock`, since its league may be down on purpose. And it makes its first bot's log before its league, so one that is killed early is known for what it is.

## Tests
`a_trial_keeps_its_folder_while_it_runs_and_no_longer`, and `a_league_of_bots_moves_aside_whole_unless_it_runs_and_no_other_does` in `crates/league/src/trials/bots/earlier/tests.rs`. `.ci/league` runs the command twice in one folder, and the second run fails on the code from before the fix.
The unit test was seen to fail with the closing of the database taken out.

## Cost
None.
