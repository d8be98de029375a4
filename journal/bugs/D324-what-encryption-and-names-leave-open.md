# D324. Lengths show each press, a stolen key opens old captures, and a name can look like another's

**State:** open. **Found by:** a review.

## How it showed
- In a quiet duel a datagram has 34 bytes, and the one after a press 101. Whoever is on the path can so read a game of one button.
- A session that is made later from one end's secret key opens a capture of the race.
- `Ann`, and the same with a Cyrillic first letter, are not told apart by their seats.

## Cause
Nothing is padded. A link's keys follow from the two seats' own keys and the roster. Names are compared by their letters' codes, and not by their looks.

## What was done
No fix was tried, since each changes what peers send or sign. Padding and an exchange of keys take a new version of the protocol: [encryption.md](../encryption.md) has their costs. The names as shown are sealed into the race's name.

## Tests
The two in `crates/sync/tests/session/eavesdropper.rs`, and `a_name_that_only_looks_like_anothers_is_told_apart` in `crates/lobby/src/room/tests.rs`, are expected to fail.

## Cost
None.
