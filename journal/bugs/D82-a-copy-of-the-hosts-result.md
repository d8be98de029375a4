# D82. A copy of the host's tab, made on the result screen, holds up the next lobby

**State:** fixed in part: once the copy is closed. **Found by:** a tester.

## How it showed
The host duplicated its tab after a race, and pressed "Race again" in the first. The guests waited for ever, and if the copy was closed they were told that the host can't be reached.

## Cause
On the result screen a copy has the same key, and the introducer gives a key's letters to its newest socket. When that closes it forgets the key.

## Fix
With [D81](D81-a-new-address-in-the-lobby.md) the first tab notices that it is forgotten, and dials anew.

## What is left
While the copy is open, it gets the guests' letters. No result is lost. The host could dial anew for each lobby, which was not tried.

## Tests
That of D81. What is left shows only as a wait on the real clock, so it has none.

## Cost
None.
