# R34. If the others closed the game at the finish, a seat that came back got no result

**State:** fixed. **Found by:** a tester.

## How it showed
One of three crashed just after its last vote, and was back in 4 s. The others had pressed Ctrl-C. It waited a minute, and signed a record of a race that it had won: 6 of 6 real races.

## Cause
A leaver waited only for those in touch, since those who stay would see to the rest. Nobody stayed.

## Fix
A leaver that holds the result also waits for members that are out of touch, until 11 s after its player left.

## Tests
The R34 row of `crates/lab/tests/bugs/table.rs`. That seat had a copy on 1 seed of 20, and now on all.

## Cost
If a member is missing at the finish, closing the game takes up to 11 s.

## What failed
To linger for 11 s from the result kept leavers for over 20 s where the result had waited for a window already. Two tests of leaving caught that.
