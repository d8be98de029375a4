# D261. A reload changed a kept race

**State:** fixed. **Found by:** a tester.

## How it showed
After a reload on the result, the kept race had a new time, and one with no result had lost its reason.

## Cause
Each page wrote the race anew from its screen, and the reason was not stored.

## Fix
A kept race only ever gains its result or its times. The locker has the reason.

## Tests
`last_screen` and `abandoned`, in `.ci/browsers`.

## Cost
None.
