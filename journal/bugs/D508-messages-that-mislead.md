# D508. Some of the page's messages mislead

**State:** open. **Found by:** a tester.

## How it showed
- A duellist whose rival is killed is not told how long it will wait. Tabs that can't link at all end with no cause.
- One who presses "Race again" late reads that there is no next race, since it has started.
- A replay's files that are chosen one at a time don't add up. One that is cut in half is blamed on its player, and one with a byte-order mark is "no replay".
- On a phone, the warning about storage covers "Leave".

## Cause
Not traced.

## What was done
No fix was tried.

## Tests
None yet.

## Cost
None.
