# R327. An upload at home puts a player out for as long as it lasts

**State:** fixed for a round trip of up to 567 ms. **Found by:** a tester.

## How it showed
Behind a queue of 400 ms that loses nothing, a seat was out for all 12 s of an upload.

## Cause
`policy/permits.rs::is_held_up` lets a seat sign nothing behind a long queue.

## What was done
The wrong assumption was that a queue passes if the seat holds back. One that has not drained for 2 s, while the seat is out, has caught up and adds next to nothing, is now taken for its route (`network/plateau.rs`).
The seat then races as any far one does: its clock splits the difference, and it takes the extra delay for its distance. When the upload ends, the least round trip falls at once, and the delay is given back.

Behind 400 ms it is out for 16% of the race, where it was 50%, and behind 250 ms for 24%, where it was 55%. There it is put out twice.
Beyond 567 ms the most extra delay can't make up for the queue, and it sits out as before. Such a line is not timely.

Deleting the rule had changed nothing at 400 ms, since the seat took no delay for a queue.

## Tests
The R327 row of `crates/lab/tests/bugs/table.rs`, and `a_delay_is_taken_for_the_route_only_if_it_does_not_drain` in `crates/sync/src/network/tests/catch_up.rs`.

## Cost
The seat is still out for about 3 s. The others stalled up to 0.34% in six races.
