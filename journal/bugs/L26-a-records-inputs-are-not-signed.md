# L26. A rival on the path could change the inputs in a record, and turn its defeat into a win

**State:** fixed. **Found by:** a tester.

## How it showed
The loser of a duel quit. It took the winner's record off plain HTTP, put an earlier input of its own in it, and handed it in first. The true one got a receipt and was not kept, and an early lead was rated, in 5 of 5 real duels that had one.

## Cause
A record's signed text names the seats of its inputs, and not their frames. Since [L13](L13-fined-for-outwaiting-a-pause.md) the league goes by those.

## Fix
From version 5 a record's text names the hash of its inputs, so one with others does not verify. In version 4 a record's inputs count only if its own seat hands it in, since a request's signature covers all of it. That copy takes the place of one that came from another seat.

## Tests
`a_rival_cannot_change_the_inputs_in_a_record_on_its_way` in `crates/league/tests/service/abandoned.rs`.

## Cost
A hash in each record. `verify` still takes a record of version 4 with another signed input of the same seat.
