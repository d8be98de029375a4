# L15. Confirmed results were lost if PostgreSQL's `synchronous_commit` was turned off under a running copy

**State:** fixed. **Found by:** a tester.

## How it showed
The setting was turned off and reloaded, 200 results got receipts, and the server crashed. One or two were gone, in each of four runs.

## Cause
A connection set its own value only if the server's was off as it connected. Otherwise it followed the reload.

## Fix
Every connection sets its own: `on`, or `remote_apply` if the server has that.

## Tests
`reloaded_postgres` in `tools/league/cases.py`.

## Cost
A server's `local` or `remote_write` is raised to `on`, so commits wait for a synchronous standby's disk.
