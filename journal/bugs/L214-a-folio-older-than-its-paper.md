# L214. A receipt named a folio from before its paper

**State:** fixed. **Found by:** a tester.

## How it showed
In a rolling upgrade a record went to a new copy, and after a backup the result to an old one. Its renewed receipt had the record's folio, so nobody found out that a restore had lost it.

## Cause
A race's folio was taken to cover all its papers. A copy of protocol 4 files one and leaves the folio.

## Fix
The folio is kept with the result that the race then had (`Stamp`). Only that result is confirmed by it. Any other paper turns a new one.

## What is left
A receipt that the last release gave in this way stays as it is.

## Tests
`a_receipts_folio_covers_a_paper_that_an_old_copy_has_filed` in `crates/league/tests/service/keeping.rs`.

## Cost
A record or proof that comes again costs a write.
