# W820. Loose claims made memory grow, and the bound on that lost halves of proofs

**State:** fixed, and never released. **Found by:** the test of memory under a flood, and then a review.

## How it showed
With [W27](W27-a-fork-while-suspended.md)'s fix, `no_flood_makes_a_session_keep_growing` failed. The first mend kept a loose claim of over 5 s only in its stream. A fetch of a snapshot then erased it, and one that came that late missed its sheet.

## Cause
Each loose claim was a second copy of one in a stream, and a liar's can take a kilobyte for every frame. The mend took a stream for a place where a claim lasts.

## Fix
A stream and the loose cells share one copy, which lasts until both have dropped it. The rule of 5 s is gone.

## Tests
`a_fetch_erases_no_cell_that_did_not_count` in `crates/sync/src/node/tests/forks.rs`, the model's mutants `loose_cells_kept_for_less` and `the_streams_copy_will_do`, and `fuzz/tests/memory.rs`, whose limits are as they were.

## Cost
One more allocation for each claim. For one peer and second, that is 1,377 → 1,432 on `metro`, 3,963 → 4,462 with a stick, and 2,264 → 2,327 on `world`. The limits of `crates/bench/tests/cost.rs` rose by just that.
