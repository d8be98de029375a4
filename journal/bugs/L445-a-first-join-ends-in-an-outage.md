# L445. A first `join` with no `--league-key` ended in an outage

**State:** fixed. **Found by:** a tester.

## How it showed
It exited with 2: "502 Bad Gateway".

## Cause
It asked for the league's key only once.

## Fix
It asks until it has an answer, or the player quits.

## Tests
`first_join` in `tools/league/cases.py`.

## Cost
None known.
