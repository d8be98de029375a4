# D245. A duellist that repairs a glitch saves one state of two

**State:** open. **Found by:** a tester.

## How it showed
There was no `.certified` file, and the sound rival was told `Diverged` too, in 5 of 5.

## Cause
`policy/diagnosis.rs` waits for a certificate of the wrong frame, which a duel mostly skips.

## What was done
No fix was tried.

## Tests
`a_duellist_that_repairs_a_glitch_has_both_states` in `crates/sync/tests/session/known_issues.rs` is expected to fail.

## Cost
None.
