# W622. `replay` called an honest seat's inputs forged

**State:** fixed. **Found by:** a tester.

## How it showed
One process saved `rulings.json`, and another went on with the replay past a later admission and was killed. `replay` said that the new process "did not sign these inputs", in 4 of 4.

## Cause
A run is bound to the ruling that opened its term. With no result the log may lack that, and a signature that could not be checked was taken for a bad one.

## Fix
With no result, the claims of a term that the rulings lack are left out (`replay/unfinished.rs`). A result's log has every term.

## Tests
`rulings_from_before_an_admission_accuse_nobody_of_the_inputs_after_it` in `crates/lab/tests/saved_replays.rs`.

## Cost
None.
