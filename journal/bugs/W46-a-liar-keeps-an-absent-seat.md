# W46. One liar keeps a quitter's seat

**State:** open. **Found by:** the search.

## How it showed
A seat quits while it is out, and one liar goes on calling it heard. It is never timed out, and its idle kart keeps its place. That is so among four or five, and wherever a bare quorum races.

## Cause
A window runs only on a quorum's marks, and one that doesn't run counts at the finish as the seat's having been heard.

## What was done
[The unreleased work](../unreleased.md) runs the window if all racers but a minority less one miss the seat. That gave 20 of 20 among five and six, and does not mend three or four.
It changes the roll, so stored races of version 5 would replay otherwise. It waits for version 6. A voter that refused the finish by its own hearing would change no format, but would let a liar deny the result. That was not built.

## Tests
`a_quitter_is_last_though_a_liar_calls_it_heard` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
