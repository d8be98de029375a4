# W624. Three liars of five could time out an honest seat

**State:** fixed, and never released. **Found by:** a tester.

## How it showed
Four of nine left. Three of the rest accused a seat that was cut off for a second, and it was removed, in 2 of 2 real races. Version 5 kept it, and had no result.

## Cause
The first fix of [W46](W46-a-liar-keeps-an-absent-seat.md). Three marks of five ran a window, and leavers can make a minority of the roster a majority of the members.

## Fix
A window takes a quorum's marks, or more than a minority of the whole roster. So no minority of the roster can do what it could not in version 5.

## Tests
`three_of_five_who_will_not_hear_a_rival_do_not_remove_it` in `crates/lab/tests/kept_back.rs`.

## Cost
W46 is open again where a race has shrunk far, as from eight to six or five. Three say unheard and one heard in both cases, so no count mends both.
