# L11. In an abandoned race, those who stayed were fined if they signed their records at different times

**State:** fixed. **Found by:** a tester.

## How it showed
Two of four pulled the plug. One of the others left, was paused or restarted 10 s later. Both who had stayed were fined 5.44, and not 0.11.

## Cause
The innocent group must still hear one another, and that was judged as each signed. Whoever signs last has lost the rest.

## Fix
A seat is taken to have heard all those that it heard for over a second after it had lost its quorum. Its record already says how long each has been silent (`verdict.rs::stayed`).

## Tests
`those_who_stay_are_not_blamed_for_signing_at_different_times` in `crates/league/tests/service/abandoned.rs`.

## Cost
A quitter that goes on answering for a second after the quorum is lost, and hands in a record, passes for one who stayed. Before, it had to go on until they gave up.
