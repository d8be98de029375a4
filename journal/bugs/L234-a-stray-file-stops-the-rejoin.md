# L234. One stray file stopped every ranked rejoin

**State:** fixed. **Found by:** a tester.

## How it showed
With `Archive.zip` beside its races, a player who crashed queued anew, and was rated last.

## Cause
Only the name that sorted last was looked at.

## Fix
`join` takes the latest folder that has the league's call to the race that it is named for.

## Tests
`stray_files_and_folders_hide_no_race_to_rejoin` in `crates/ranked/src/folder/tests.rs`.

## Cost
None known.

## What failed
The first form went on past races that were over. A tester showed that 4,000 of them on a slow disk ended `join`, and that a copied folder rejoined a race of long ago.
`no_race_is_looked_at_once_a_later_one_has_been_called` guards both.
