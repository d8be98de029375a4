# R2. Four of six were there, and got no result

**State:** fixed. **Found by:** the search.

## How it showed
One game hitched for 8 s, and two other seats went. All four complained, and nobody was ever struck.

## Cause
The seat looked for undecided frames among cells that it had forgotten for a snapshot. So its complaints named another checkpoint than the others'.

## Fix
It never looks before what a certificate has replaced.

## Tests
The R2 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
None was seen.
