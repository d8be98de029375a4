# D705. On a stuck disk, handing in failed though the league had confirmed the paper

**State:** fixed. **Found by:** a tester.

## How it showed
A ranked game exited 1, and never showed its receipt, in 2 of 2. Nothing was lost.

## Cause
The paper went from memory, and again from its partial file. That receipt could not be saved, and this was the answer.

## Fix
A receipt that can't be saved beside a partial file is no error, as for a paper that is only in memory.

## Tests
`a_disk_that_refuses_a_receipt_too_hides_none` in `crates/league/tests/service/handing_in.rs`.

## Cost
None.
