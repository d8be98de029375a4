# R1005. A player who is back in time, in a hitch, is last

**State:** fixed in version 7, by [the countersignature](../countersigning.md). A longer hitch [showed it again](../attacks-on-version-7.md) there, and that is fixed too. What is left, below, is of version 6. **Found by:** a tester. It came of the fix for [R271](R271-all-games-load-at-once.md).

## How it showed
One of four was cut off for 8.5 s, until half a second after the finish. Its game was then in one hitch of 3 s. It was removed and last, though its link had been up for 2 s. Either fault alone cost it nothing.

## Cause
After the finish a seat that reports `Game` counts as unheard, so that its game gets a window. That took it that the window begins at the finish. But a cut had begun it long before, and the game got only what was left.

## What was done
A seat that has been unheard since before the last frame, and comes back without its game, counts as heard for 60 frames, once (`just_back` in `policy/signing.rs::observation`). That ends the cut's window, as it would before the finish.
A single beat would not do, since the roll needs the marks of several seats to say so in the same frame.

## What is left
The roll takes a seat that is heard 140 frames or more after the last for one that has kept its place. So only a seat that is back within about 1.3 s of the finish gets a new window, and is last if its game stays away.
One that is back later keeps its place, even if its game has hung for good.

No rule of the marks gives both. The roll must hear the seat before the cut's window is over, or remove it, and until then a hitch and a hang look the same. A second window would take another rule of the roll, and so a new protocol.
To rank a player last who was back in time is the worse. The other keeps only the place of a kart that has coasted through the cut, takes two faults, and was so in the last release.

| on 6 to 10 seeds, seat 3 is removed | the last release | after R271 | now |
|---|---|---|---|
| back just after the finish, in a hitch | never | always | never |
| back 4 s after it, in a hitch | never | always | never |
| back just after it, hung for good | never | always | always |
| back 4 s after it, hung for good | never | always | never |

A tester showed that this is wider than it need be. A game that had hung long before kept its place after a cut of only 2.5 s across the finish, among three, four, five and eight, in 4 of 4. Before this fix it was last.
That cut's window had 7.5 s left. **The fix left to try** is to end a window only when it is nearly over. That race is the row `a-hung-game-and-a-short-cut-at-the-line`.

## Tests
The R1005 rows of `crates/lab/tests/bugs/table.rs`.

## Cost
What is left, above. The result may wait for up to 1.3 s longer for a game that has hung.
