# R90. Restarts a second apart can use up the quorum

**State:** fixed in version 7, as [restarts in turn](../restarts-in-turn.md) tells. **Found by:** a tester.

## How it showed
Eight seats restarted in turn across the world. In one order there was no result on 1 seed of 6.

## Cause
A vote on an admission splits with one on a record. Two splits running take so long that half of the seats have no vote.

## What was done
`f667d6cb` frees a prevote that has surely lost. [Brought over](../data/lost-prevote.patch), it gives a result on 60 seeds of 60. The models hold, and catch its three mutants.
But the leavers of `leavers_hand_the_race_over_to_suspended_seats_that_are_still_heard` then stay for 20.2 s, where 20 s are allowed. That is not traced, so it was left out.
On later code that test passes with the patch. Without it those leavers stay for 17.6 to 17.8 s on 8 seeds, so the 20.2 s were some one delay of over 2 s that another timing now misses. That is no mend.

## Tests
R90 in `crates/lab/tests/bugs/table.rs`, on 60 seeds.

## Cost
None.
