# L32. After a restore, a rival's hand-in hid the loss of an older race

**State:** fixed. **Found by:** a tester.

## How it showed
A player had one race against a rival who was gone, and then 64 against another. A restore lost all of them, and the second rival handed in its 64 first. The player's `join` ran on, and the first race stayed lost until it was restarted.

## Cause
`join` took it that a league which has the latest 64 races has the older ones too. [L29](L29-a-second-restore.md) mended that only for races which it had handed in again itself.

## Fix
Each receipt names [a folio](../receipts.md), which no restored database ever reaches again. So every receipt is checked each time, whatever has been handed in since.

The first fix was this: each check also asks about 64 of the older races, in turn. With the other rules of its kind, that cost 56 ms a race.

## Tests
`a_player_finds_every_lost_paper_whatever_has_been_handed_in_since` in `crates/league/tests/service/keeping.rs` restores twice, and has a rival come first.

## Cost
A folio in each receipt.
