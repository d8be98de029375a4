# R82. A deserted duellist could not leave for a minute

**State:** fixed. **Found by:** a tester.

[lost-quorum](../lost-quorum.md) has the cause, the mend and its argument.

## Tests
R82 in `crates/lab/tests/bugs/table.rs`, and `crates/sync/tests/session/holdup.rs`.

## Cost
A rival who comes back after its window may find the other gone. It then has a record, where it had a win.
