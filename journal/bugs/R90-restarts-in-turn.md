# R90. Restarts a second apart can use up the quorum

**State:** open. **Found by:** a tester.

## How it showed
Eight seats restarted in turn across the world. In one order there was no result on 1 seed of 6.

## Cause
A vote on an admission splits with one on a record. Two splits running take so long that half of the seats have no vote.

## What was done
[The unreleased work](../unreleased.md) frees a prevote that has surely lost. It changes the rules of voting, and was not brought over.

## Tests
`restarts_in_turn_cost_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail. It takes up to 60 seeds.

## Cost
None.
