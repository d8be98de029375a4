# L221. A healthy copy answered from a primary that had been replaced

**State:** fixed. **Found by:** a tester.

## How it showed
After a failover a copy signed a receipt, and then denied that race for up to 30 minutes.

## Cause
A connection was trusted while its server called itself writable. A replaced primary does, though it can commit nothing, and connections that only read never found out.

## Fix
A read for a request is made only after a commit on the same connection. So is the answer on books, and that a race is unknown. To replace the pools when one write times out would have left a window, at every other copy above all.

## What is left
With asynchronous replication an old primary can still commit, and must be stopped.

## Tests
`replaced_primary` in `tools/league/cases.py`.

## Cost
On PostgreSQL each read of a page costs a commit, and pages are 503 while the standby is down. Each stale connection fails one request, after 10 s.
