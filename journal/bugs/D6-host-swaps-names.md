# D6. A host shows each guest another "verified" winner

**State:** fixed. **Found by:** a tester.

## How it showed

Three guests got one roster, and three cards with their rivals' names swapped. All printed "Result verified, signed by 3 of 3", and the winner was Ann, Cat or Bob.

## Cause

Racers sign seats by number. The names were only the host's word, and a spectator's only its link's.

## Fix

A lobby's race is named `ROOM-HEAT.PROTOCOL.SEAL`, where the seal is a hash of the keys and the names (`window/src/names.rs`). Each guest checks the seal and its own name
(`Card::is_true_to`). Guests who were shown other names are then in other races. Names that are alike get their seats' numbers. A spectator checks its link's names against
the seal, and otherwise shows them beside the result as `Seat 3 (Ann?)`.

## Tests

`a_host_shows_no_guest_other_names` in `.ci/strangers` fails on the last release. `lobby/src/room/tests.rs` and `window/src/names/tests.rs` have the parts.

## Cost

A race's name is 35 letters longer. A league's race has no seal, so its spectators see names marked as unproved, though its racers have them from the league's signed call.
A name can still look like another's, by letters of another script.
