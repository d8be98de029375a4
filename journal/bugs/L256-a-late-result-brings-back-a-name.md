# L256. A late result brought back an old name

**State:** fixed. **Found by:** a tester.

## How it showed
The board showed the name of the race that was counted last.

## Cause
Races were taken to be counted in their order.

## Fix
A race names a player only if that has been rated in no newer one.

## Tests
`a_late_result_brings_back_no_old_name` in `crates/league/tests/service/verdicts.rs`.

## Cost
One more indexed read for each batch of filings.
