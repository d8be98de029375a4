# D245. A duellist that repairs a glitch saves one state of two

**State:** fixed. **Found by:** a tester.

## How it showed
There was no `.certified` file, and the sound rival was told `Diverged` too, in 5 of 5.

## Cause
`policy/diagnosis.rs` waits for a certificate of the wrong frame, which a duel mostly skips.

## What was done
With no certificate of that frame, the right state is the peer's own there, once it has led to a later certificate (`policy/diagnosis.rs::right_state`). For the sound rival that is the state which it kept, so it is told nothing.

## Tests
`a_duellist_that_repairs_a_glitch_has_both_states_and_its_rival_neither` in `crates/sync/tests/session/divergence.rs`.

## Cost
None.
