# R81. After a long fetch, a player never races again

**State:** open. **Found by:** a tester.

## How it showed
With 10 MiB of state, or 2 MB among three on thin lines, a restarted player loaded one snapshot after another. `check` passed it, and no size is refused.

## Cause
The history runs at most 1,024 frames ahead of the physics, and all that could show those frames to stand is further on.

## What was done
[The unreleased work](../unreleased.md) lets both bounds grow with the fetch. That was not brought over.

## Tests
`a_seat_races_again_after_a_long_fetch` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
