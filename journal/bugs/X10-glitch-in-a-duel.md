# X10. One glitch in a duel left no result

**State:** fixed. **Found by:** a review.

## How it showed
One bit flipped in the state of one of two players. Both gave up a minute later.

## Cause
Two votes can't say which state is right, so neither seat repaired. It was listed as having no fix.

## Fix
Each seat makes the rerun of [W15](W15-one-glitch-and-a-liar.md), and only one whose own game then comes to another state goes back. Neither takes the other's word for anything.
Two games that differ every time still leave no result.

A tester found the same among three, with two glitches, or one and a crash at the line. There one vote against a seat's state now starts its rerun, once the certificate is half a second overdue.

## Tests
The X10 rows of `crates/lab/tests/bugs/table.rs`, and `a_duel_has_a_result_after_one_glitch_and_only_that_seat_goes_back` in `crates/sync/tests/session/obstacles.rs`.

## Cost
A cheat in a duel can have its rival simulate each frame twice. Both games are told of the dispute until the next certificate, and both keep their state of that frame for the game's makers, the sound one too.

## What failed
To have both load the last state that they shared gave a result in 8 of 8. But it took the sound one back by 270 frames, and a cheat could do that to it at will.
