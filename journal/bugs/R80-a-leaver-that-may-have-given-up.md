# R80. A sleeper that quits as it wakes denies the result

**State:** open. **Found by:** the search.

## How it showed
Two of three slept for nearly a minute, and the later one quit as it woke. There was no result in 48 of 48.

## Cause
It drops its state, and as a spare leaver asks for none, so it signs nothing. Only a signed leave or a word clears it of having given up.

## What was done
Heeding its reported leave gave 48 results of 48 in the simulator, and so did letting it fetch. [The unreleased work](../unreleased.md) has the second. Neither has been through this code's tests.

## Tests
`a_sleeper_that_quits_as_it_wakes_costs_no_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
