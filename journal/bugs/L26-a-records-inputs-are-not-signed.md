# L26. A rival on the path could change the inputs in a record, and turn its defeat into a win

**State:** fixed for the league, and open for `verify`. **Found by:** a tester.

## How it showed
The loser of a duel quit. It took the winner's record off plain HTTP, put an earlier input of its own in it, and handed it in first. The true one got a receipt and was not kept, and an early lead was rated, in 5 of 5 real duels that had one.

## Cause
A record's signed text names the seats of its inputs, and not their frames. Since [L13](L13-fined-for-outwaiting-a-pause.md) the league goes by those.

## Fix
A record's inputs count only if its own seat hands it in, since a request's signature covers all of it. That copy takes the place of one that came from another seat.

## Tests
`a_rival_cannot_change_the_inputs_in_a_record_on_its_way` in `crates/league/tests/service/abandoned.rs`.
`a_record_whose_inputs_were_swapped_does_not_verify` in `known_issues.rs` is expected to fail. To mend that, the signed text must name the inputs, which takes a new version of the protocol.

## Cost
A record that another seat hands in protects nobody from a late certificate. The format is as it was, so `verify` still takes a record with another signed input of the same seat.
