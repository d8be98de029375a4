# R27. While a strike was due, a restarted seat never loaded or voted

**State:** fixed. **Found by:** a tester.

## How it showed
Of three, one restarted across a checkpoint, then a second, and the third died. The two were a quorum, and had no result in 6 of 10 real races. The last release has it too.

## Cause
A seat that has only loaded a checkpoint never votes on it, and so doubts it. After a naming no wait ended a doubt. But the strike needed the second seat's vote, and that needed the snapshot.

## Fix
Once the naming is 3Δ old, every timely seat's halt has come. Only those who have halted before the checkpoint then go on doubting it.

## Tests
The R27 row of `crates/lab/tests/bugs/table.rs`, and `after_a_naming_only_those_who_have_halted_before_a_certificate_go_on_doubting_it` in `crates/sync/src/node/tests/halting.rs`.

## Cost
None was seen.
