# R9. Three of four can't start

**State:** fixed in part. **Found by:** a tester, and the search.

## How it showed

One of four never came, and the rest had no race, though the documents said that three quarters can start. Once the search drew rosters with no first lives, it found that in 3 of its first 123.

## Cause

With no first lives the start takes a majority and one more, so that two starts have more seats in common that remember the first. Among four that is everyone.
The checker and two documents had rounded it to three quarters, which is too few among four and too many among seven.

## Fix

Rosters now have first lives, and start with an ordinary quorum. For those that ask to have none, the documents and the checker give the protocol's numbers.
The rule stays: with three of four, one liar and one lost disk would start a race twice.

## Tests

`three_of_four_start_with_no_first_lives` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost

None.
