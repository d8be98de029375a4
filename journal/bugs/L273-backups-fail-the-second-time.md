# L273. The documented backup and restore of SQLite failed the second time

**State:** fixed. **Found by:** a tester.

## How it showed
Both exited 1, until the first one's folder was moved. With `SKIDLINE_DATABASE` unset, `pg_dump` could also put another database's dump in place of the league's.

## Cause
The commands had been run only once, and with that set.

## Fix
An earlier folder gets a number, and an unset name is an error.

## Tests
`backups_again` in `tools/league/cases.py`.

## Cost
None.
