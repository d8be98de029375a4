# L226. The first copy of a result decided who was fined, and three false results shut out the true one

**State:** fixed, but for a fourth copy. **Found by:** a tester.

## How it showed
Five liars first handed in a copy with only two of their signatures, and only those two were fined. Or they filled the three places for results, and the true one was refused.

## Cause
Copies of one statement were taken to prove the same, and a fourth result to prove nothing.

## Fix
A copy's new signatures, of the statement and of each ruling, join the kept file (`counting/copies.rs`). Beyond three, a result is kept if it has a new signer or changes the verdict.

A copy with other votes can't be joined: a ruling may be decided in two rounds, and a quorum of liars can give one statement two logs. It is kept beside the first, as one more result.
Copies of one statement are one result if their logs are the same, or rate the race alike. Otherwise they are a conflict, in which to have signed that statement is no fault.

## What is left
A tester had a quorum of liars first hand in three copies of idle rounds. The copy that would later have convicted three more of them had no news yet, and was not kept.
They can sign any number of rounds, and which one matters shows only with their second result. One more place for each seat that hands a copy in would mend it for an honest sender, and was not built.
The race is undone all the same, and no honest seat is fined. `a_fourth_copy_of_a_result_is_evidence_too` in `known_issues.rs` is expected to fail.

Of protocols 3 and 4, only the statement's signatures are joined. No such race is called any more.

## Tests
In `crates/league/tests/service/verdicts.rs`: `every_copy_of_a_result_is_evidence_whichever_comes_first`, `three_false_results_do_not_shut_out_the_true_one`, `each_log_of_one_result_is_kept`,
`a_copy_of_another_round_is_evidence_whichever_comes_first` and `a_result_that_was_decided_in_many_rounds_counts_once`.

## Cost
Each copy with a new signature is verified and filed: up to eight for a race, where one was. That was not measured under load. An honest race may keep three copies of its result.
