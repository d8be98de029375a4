# R81. After a long fetch, a player never races again

**State:** fixed. **Found by:** a tester.

## How it showed
With 10 MiB of state, or 2 MB among three on thin lines, a restarted player loaded one snapshot after another. `check` passed it, and no size is refused.

## Cause
The history runs at most 1,024 frames ahead of the physics, and all that could show those frames to stand is further on.

## What was done
The history may run as far ahead as inputs are stored, which is a minute (`tuning.rs`). Both bounds now grow by the frames that the race has gone on for during the fetch (`Facts::fetching_time`). Only certificates count toward that, so no liar can add to it.

A game whose starting state saves to over 64 MiB is refused when its session is made. A state that grows beyond that later is not.

## Tests
The R81 rows of `crates/lab/tests/bugs/table.rs` have fetches of 40 s and of over a minute. Also `only_a_state_of_over_64_mib_is_refused` in `crates/sync/src/network/tests/catch_up.rs`.

## Cost
A peer keeps the inputs and rolls of as long as its fetch took, and a minute more at most.
