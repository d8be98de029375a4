# L226. The first copy of a result decided who was fined, and three false results shut out the true one

**State:** fixed. **Found by:** a tester.

## How it showed
Five liars first handed in a copy with only two of their signatures, and only those two were fined. Or they filled the three places for results, and the true one was refused.

## Cause
Copies of one statement were taken to prove the same, and a fourth result to prove nothing.

## Fix
A copy's new signatures, of the statement and of each ruling, join the kept file (`counting/copies.rs`). Beyond three, a result is kept if it has a new signer or changes the verdict.

## What is left
A quorum of liars can give one statement two logs, or one ruling two rounds. Only the first is kept. Of protocols 3 and 4, only the statement's signatures are joined.

## Tests
`every_copy_of_a_result_is_evidence_whichever_comes_first` and `three_false_results_do_not_shut_out_the_true_one` in `crates/league/tests/service/verdicts.rs`.

## Cost
Each copy with a new signature is verified and filed: up to eight for a race, where one was. That was not measured under load.
