# W624. Three liars of five can time out an honest seat

**State:** open. **Found by:** a tester.

## How it showed
Four of nine left. Three of the rest accused a seat that was cut off for a second, and it was removed, in 2 of 2 real races. Version 5 kept it, and had no result.

## Cause
It is the price of [W46](W46-a-liar-keeps-an-absent-seat.md). Three marks of five now run a window, and leavers can make a minority of the roster a majority of the members.

## What was tried
All on paper. Three say unheard and one heard, here as when one liar shields a quitter, so no count mends both. To count by the roster brings back the race in which W46 was found, which had shrunk to five.
A voter could refuse to record a time-out that neither it nor a quorum has asked for. An honest race of five in which only one hears a seat would then have no result.
The fix of W46 stays, since that bug took one cheater and this takes three, who with one more leaver are a quorum in any version.

## Tests
`three_of_five_who_will_not_hear_a_rival_do_not_remove_it` in `crates/lab/tests/kept_back.rs` is expected to fail.

## Cost
None.
