# L215. A player with 4,000 old receipts never found out a loss

**State:** fixed. **Found by:** a tester.

## How it showed
It posted 15 lists a second without end, and its lost race stayed lost.

## Cause
A check posted every receipt that had no folio, and began anew at the first refusal. Renewals also went before new papers.

## Fix
A check posts one list, those with a folio first, and after a refusal goes on with that list. `join` hands in new papers first, and renews five receipts a second at most. It does not stay to finish that.

## Tests
`thousands_of_old_receipts_hide_no_loss_however_low_the_rate` in `crates/league/tests/service/handing_in.rs`.

## Cost
By arithmetic, 6,000 receipts take 5 minutes online to look through, and 20 to renew.
