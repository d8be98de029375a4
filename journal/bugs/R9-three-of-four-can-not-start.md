# R9. Three of four can't start

**State:** fixed. **Found by:** a tester, and the search.

## How it showed

One of four never came, and the rest had no race, though the documents said that three quarters can start. Once the search drew rosters with no first lives, it found that in 3 of its first 123.

## Cause

With no first lives the start took a majority and one more, so that two starts had more seats in common that remember the first. Among four that is everyone.
The checker and two documents had rounded it to three quarters, which is too few among four and too many among seven.

## Fix

Every roster that is raced [has first lives](W1-a-race-is-run-twice.md), and starts with an ordinary quorum. The larger one is deleted.

## Tests

The row `three-of-four-start` of `crates/lab/tests/bugs/table.rs`. In `a-lobby-that-says-nothing` too few first lives are left to start, and the rest must be told so in time.
A lobby counts as undecided only from when its player was last told of an absence. At first any gap restarted that count, and a player was told nothing in 14 of those 20 races.

## Cost

None.
