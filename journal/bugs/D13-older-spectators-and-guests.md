# D13. An older spectator calls an honest feed a liar, and an older page is ranked last

**State:** fixed. **Found by:** a tester.

## How it showed

A spectator of one version, on a feed of another, said at the first dropout that the feed had lied, and gave up 30 s later. A page with an older wire was admitted to a lobby, missed the start, and was ranked last.

## Cause

A link to watch had no version. The lobby does compare versions, but the protocol's had not been raised with the wire.

## Fix

The version is raised. A link to watch has the field `protocol4`, and a spectator says which version any other is of. A card names its protocol, so a race from before an
upgrade is called that, and is not joined.

The last release can't be made to say why. It takes the new field for a broken address, and says at once "that is not a whole link to watch a race".

## Tests

`watch/src/link/tests.rs`, and `another_version_is_told_both` in `lobby/src/room/tests.rs`.

## Cost

Links change, and are ten letters longer.
