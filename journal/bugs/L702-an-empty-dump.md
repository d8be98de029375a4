# L702. The backup replaced the last dump with an empty one

**State:** fixed. **Found by:** a tester.

## How it showed
A periodic backup ran against the new database that a restore asks for. It exited 0, and the good dump was gone, in 2 of 2.

## Cause
The documented command kept no earlier dump, and took any database for the league's.

## Fix
It demands the league's table of papers, and numbers the earlier dump.

## Tests
`backups_again` in `tools/league/cases.py`.

## Cost
Old dumps pile up until they are moved.
