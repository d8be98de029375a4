# R862. A replaced game whose window was left open barred every later `join`

**State:** fixed. **Found by:** a tester.

## How it showed
A game froze, was replaced, woke and said "You are racing in another window". The second then crashed, and `join` was told that the race had started without it. The player was removed, in 3 of 3.

## Cause
The window waited for a key before the process let go of its folder, its key's lock and its sockets.

## Fix
A replaced game shows its last screen only after it has let go of all those (`Screen::last_scene` in `crates/online`).

## Tests
None in CI, which has no display. The tester's case was run again under Xvfb.

## Cost
None.
