# D902. After a split, the duellist who was left alone saved no state

**State:** fixed. **Found by:** the script that had first shown [D212](D212-two-seats-in-one-folder.md), run again.

## How it showed
The physics of a duel split, and both players left. Only one folder had `diverged-240.own`, in 4 of 4, so the game's makers had nothing to compare.

## Cause
The fix of [D245](D245-a-duel-saves-one-state.md). It takes a peer's state for right once that has led to a later certificate. The second leaver was the last member by then, and certified its own state alone.

## Fix
A certificate that only this peer has signed shows nothing (`policy/diagnosis.rs::right_state`).

## Tests
`both_sides_of_a_split_duel_keep_their_state_when_they_leave` in `crates/sync/tests/session/divergence.rs`.

## Cost
None.
