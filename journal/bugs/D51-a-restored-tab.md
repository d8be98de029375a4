# D51. A browser that crashed and restored its tabs lost the host's seat

**State:** fixed. **Found by:** a tester.

## How it showed
The restored tab showed an empty lobby, and the host was ranked last.

## Cause
The page trusted its session storage first. A restored tab has that as it last reached the disk, many seconds ago.

## Fix
The session storage says when it was written. If the database has a later locker of the same key, that is taken.

## Tests
`restored_tab` in `.ci/browsers`.

## Cost
A reload waits for the database, 4 s at most.
