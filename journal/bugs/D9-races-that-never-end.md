# D9. Races that never ended

**State:** fixed. **Found by:** two reviews, the search and a tester.

## How it showed
Liars held a stopped race for hours. A flooded one crawled on for minutes. An evenly split one raced on. A polka for a padded ruling made a tick spin. One liar made a suspended seat load and settle the same frames for ever.

## Cause
Rounds of a ruling were free of the clock that gives up, at every height. Any checkpoint restored all patience, and so did frames that had been settled before. A peer's own vote for a padded ruling was declined, and signed again.

## Fix
The free rounds are deleted. Only a new frame restores patience, by an eighth of a second, and none does while more differ than can be liars and no state has a quorum. So [every peer ends](../../docs/argument.md#the-race-ends)
within a stated time. A polka for a padded ruling is declined.

## Tests
The D9 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after. `flood-crawl-two` in `crates/lab/tests/faults/found`. In `crates/sync/src/node/tests`: `a_race_that_crawls_is_given_up`,
`frames_that_are_settled_again_after_a_load_restore_no_patience` and `a_polka_for_a_padded_ruling_does_not_keep_a_tick_from_returning`.

## Cost
A race that runs at under eight frames a second is given up, where it was two. After a long standstill it takes up to 9 s of racing to have a whole minute again.

## What failed
Giving up on any even split: two of five could show one peer alone such a split, and have it removed.
