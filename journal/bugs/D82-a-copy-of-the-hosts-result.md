# D82. A copy of the host's tab, made on the result screen, holds up the next lobby

**State:** fixed. **Found by:** a tester.

## How it showed
The host duplicated its tab after a race, and pressed "Race again" in the first. The guests waited for ever, and if the copy was closed they were told that the host can't be reached.

## Cause
On the result screen a copy has the same key, and the introducer gives a key's letters to its newest socket. When that closes it forgets the key.

## Fix
With [D81](D81-a-new-address-in-the-lobby.md) the first tab notices that it is forgotten, and dials anew.

A tab now says that its locker is in use on the result screen too, so a copy made there is a new player.
At first it claimed the key. A tester found that an old tab then cost the tab that had taken over its seat that seat, at a reload. Dialling anew for each lobby would have had the two displace each other.

## Tests
`old_tabs`, in `.ci/browsers`.

## Cost
None.
