# L29. A second restore during the recovery from a first could go unnoticed

**State:** fixed. **Found by:** a tester, by reading.

## How it showed
`join` hands lost races in again oldest first. If the league was restored once more meanwhile, and over 64 were still to go, the first ones stayed lost until the next start of `join`.

## Cause
It asks about all of its races only if one of the latest 64 is lost.

## Fix
Each receipt names [a folio](../receipts.md), which no restored database ever reaches again. So every receipt is checked each time, whatever has been handed in since.

The first fix was this: it also asks about all of them after it has handed any in again. With the other rules of its kind, that cost 56 ms a race.

## Tests
`a_player_finds_every_lost_paper_whatever_has_been_handed_in_since` in `crates/league/tests/service/keeping.rs` restores twice, and has a rival come first.

## Cost
A folio in each receipt.
