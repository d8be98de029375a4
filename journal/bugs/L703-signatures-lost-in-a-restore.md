# L703. A restore lost a confirmed copy's signatures unnoticed

**State:** fixed. **Found by:** a tester.

## How it showed
A backup fell between two copies of one result. After the restore, a second result had two double signers fined, and not five, in 2 of 2.

## Cause
More signatures left the race's folio as it was, so their receipt held in the old database too.

## Fix
That rule is gone: every filing that saves anything turns the folio.

## Tests
`a_copy_with_new_signatures_gets_a_later_folio` in `crates/league/tests/service/verdicts.rs`.
`a_result_counts_once_however_often_and_wherever_it_is_sent` demanded one folio for all copies, which was the bug. It now demands that all else is equal, and one folio for each set of signatures.

## Cost
Receipts of one result can differ in their folio.
