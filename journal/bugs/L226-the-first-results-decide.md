# L226. The first copy of a result decided who was fined, and three false results shut out the true one

**State:** fixed. **Found by:** a tester.

## How it showed
Five liars first handed in a copy with only two of their signatures, and only those two were fined. Or they filled the three places for results, and the true one was refused.

## Cause
Copies of one statement were taken to prove the same, and a fourth result to prove nothing.

## Fix
A copy's new signatures, of the statement and of each ruling, join the kept file (`counting/copies.rs`). Beyond three, a result is kept if it has a new signer or changes the verdict.

A copy with other votes can't be joined: a ruling may be decided in two rounds, and a quorum of liars can give one statement two logs. It is kept beside the first, as one more result.
Copies of one statement are one result if their logs are the same, or rate the race alike. Otherwise they are a conflict, in which to have signed that statement is no fault.

Each seat has one more place, for the first further copy that it brings. The copy's name ends in that seat, so no table changes.

## What failed
At first a copy beyond three was kept only if it had news. A tester had a quorum of liars hand in three copies of idle rounds, and the copy that would later have convicted three more of them was not kept.
They can sign any number of rounds, and which one matters shows only with their second result. So no rule that looks at the copy can tell, and the place goes by who brings it.

## What is left
A seat that has brought one further copy gets no place for a second with no news. An honest seat holds one, and a liar could as well keep its own back.
The test that was expected to fail had one of the liars bring all five, and so asked for what can't be bounded. The one in its place has an honest seat bring the copy that tells.

Of protocols 3 and 4, only the statement's signatures are joined. No such race is called any more.

## Tests
In `crates/league/tests/service/verdicts.rs`: `every_copy_of_a_result_is_evidence_whichever_comes_first`, `three_false_results_do_not_shut_out_the_true_one`, `each_log_of_one_result_is_kept`,
`a_copy_of_another_round_is_evidence_whichever_comes_first`, `a_copy_is_evidence_however_many_liars_have_handed_in_before` and `a_result_that_was_decided_in_many_rounds_counts_once`.

## Cost
Each copy with a new signature is verified and filed: up to eight for a race, where one was. That was not measured under load. A race may keep one more copy of its result for each seat, if their votes differ.
