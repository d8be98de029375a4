# D508. Some of the page's messages mislead

**State:** fixed. **Found by:** a tester.

## How it showed
- A duellist whose rival is killed is not told how long it will wait. Tabs that can't link at all end with no cause.
- One who presses "Race again" late reads that there is no next race, since it has started.
- A replay's files that are chosen one at a time don't add up. One that is cut in half is blamed on its player, and one with a byte-order mark is "no replay".
- On a phone, the warning about storage covers "Leave".

## Cause
Each was worded, or laid out, for the usual case alone.

## Fix
A race that is held up says how long it waits, and one that never began names TURN. A late guest reads that the next race has started.
The viewer keeps files for as long as it only lacks more, takes a byte-order mark, and says that a file with a gap may be cut short. In a race the warning is at the bottom, and takes no taps.

## Tests
`tabs_alone` in `.ci/browsers` chooses marked files one at a time, and `rivals_gone` reads the wait. The other wordings, and the warning's place, have none.

## Cost
None.
