# The whole at full size

## The question for many machines

Written before any were borrowed. One machine holds about 100 races, and no league at its peak beside them.

1. With 500 races of real clients on at once, in three regions, while a load brings the league to 2,500 results a second through its proxy: how long does each phase take beside its limit, and what breaks first?
2. At that peak a relay and a player's machine are destroyed, a copy is killed, the primary loses its power, and a region is cut off for 8 s. Is any result wrong or second, or any receipt lost? What does each cost those whom it does not hit?
3. At 247 races, how does the table compare with [the first](where-the-time-goes.md)?

A short run of about 250 cores comes first. It asks how many players a host holds, and whether [the tool](../tools/phases/README.md) works there.
