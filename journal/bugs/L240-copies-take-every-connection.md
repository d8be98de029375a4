# L240. While the standby was down, copies took every connection

**State:** fixed. **Found by:** a tester.

## How it showed
Two idle copies had all 97 after 432 s, and the backup failed.

## Cause
A session that waits for the standby does not notice that its client has gone.

## Fix
Each session is named after its pool. A new one ends those of any copy that have waited for the standby for over 10 s, and the waiting ones that its own pool has too many.

## Tests
`standby_down` in `tools/league/cases.py`.

## Cost
Two more statements for each new connection. The league sets `application_name`. A connection and the one that it replaces exist together for a moment.
