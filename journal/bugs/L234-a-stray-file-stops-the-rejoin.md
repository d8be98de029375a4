# L234. One stray file stopped every ranked rejoin

**State:** fixed. **Found by:** a tester.

## How it showed
With `Archive.zip` beside its races, a player who crashed queued anew, and was rated last.

## Cause
Only the name that sorted last was looked at.

## Fix
`join` takes the latest folder with a signed call whose race is not over, and may still be running.

## Tests
`stray_files_and_folders_hide_no_race_to_rejoin` in `crates/online/src/league/folder/tests.rs`.

## Cost
With no race to rejoin, one look at each past race as it starts.
