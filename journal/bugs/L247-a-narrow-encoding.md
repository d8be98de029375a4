# L247. A database in LATIN1 shut out some names

**State:** fixed. **Found by:** a tester.

## How it showed
It was taken, and a player whose name it could not hold never got into the queue.

## Cause
Nothing looked at the encoding.

## Fix
A copy starts only on UTF8, or on SQL_ASCII, which keeps any bytes.

## Tests
`narrow_encoding` in `tools/league/cases.py`.

## Cost
Such a league must move to a new database before it upgrades.
