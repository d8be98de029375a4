# R81. After a long fetch, a player never races again

**State:** fixed for a fetch of under a minute, and open for a longer one. **Found by:** a tester.

## How it showed
With 10 MiB of state, or 2 MB among three on thin lines, a restarted player loaded one snapshot after another. `check` passed it, and no size is refused.

## Cause
The history runs at most 1,024 frames ahead of the physics, and all that could show those frames to stand is further on.

## What was done
The history may run as far ahead as inputs are stored, which is a minute (`tuning.rs`). [The unreleased work](../unreleased.md) also lets both bounds grow with the fetch. That was not brought over.

## Tests
The R81 row of `crates/lab/tests/bugs/table.rs` has a fetch of 40 s. `a_seat_races_again_after_a_fetch_of_over_a_minute` in `known_issues.rs` is expected to fail.

## Cost
A peer whose game is that far behind keeps up to a minute of rolls, where it kept 17 s.
