# L11. In an abandoned race, those who stayed were fined if they signed their records at different times

**State:** fixed. **Found by:** a tester.

## How it showed
Two of four pulled the plug. One of the others left, was paused or restarted 10 s later. Both who had stayed were fined 5.44, and not 0.11.

## Cause
The innocent group must still hear one another, and that was judged as each signed. Whoever signs last has lost the rest.

## Fix
At first a seat was taken to have heard all those that it heard for over a second after it had lost its quorum. A tester beat that with a dropout who came back later.
Now nobody is fined for an abandoned race ([L13](L13-fined-for-outwaiting-a-pause.md)).

## Tests
`nobody_is_fined_for_an_abandoned_race_whatever_the_records_say` in `crates/league/tests/service/abandoned.rs`.

## Cost
Quitting can lock in a lead ([L21](L21-quitting-can-lock-in-a-lead.md)).
