# C311. The gate's searches drew no stick, and at most eight seats

**State:** fixed. **Found by:** a review.

## How it showed
They found neither W207 nor R232 nor R233. The adversary never drew the `fair` bit, and the rig and the audit stopped at eight seats too.

## Cause
`search/conditions.rs` was not extended with those features.

## What was done
To add draws to the usual search would have dealt every seed anew. So these are beside it, with seeds of their own.

- `search --wide` draws 2 to 12 seats, sticks, busy buttons, hung games, and leaves that meet cuts, hitches, restarts and the finish. A fifth of its races have a lie of [one word](../one-word.md), such as the `fair` bit. The gate runs 300.
- `search --adversary --wide` breeds those lies, among up to twelve.
- The table of fixed bugs runs with the faulty seat last of twelve. All rows take half an hour of one core, and passed once. The gate runs the first of each bug.
- The rig's `wide` cases have up to twelve seats, sticks, busy buttons, and leaves beside faults. The gate runs two.

## What is left
The audit now has a deck of 9 to 12 seats, `large`, which the gate does not run. The rig has no liars. Its `games` cases hang a real game's thread, and the gate runs none of those.

## Tests
`the_wide_search_draws_what_the_usual_one_does_not` in `crates/lab/src/search/tests.rs`, and `crates/lab/tests/bugs/twelve.rs`.

## Cost
About 20 minutes of one core in the gate, in steps that use every core.
