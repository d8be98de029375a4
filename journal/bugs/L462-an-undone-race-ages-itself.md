# L462. A race that had been undone counted itself as a later race

**State:** fixed. **Found by:** a tester.

## How it showed
Rated again, it was worth 90%, and a later fine 98%.

## Cause
The races since are counted with those that were undone, and that took in this one.

## Fix
Its own undoing is added to the form that its placing keeps.

## Tests
`a_race_that_was_undone_is_no_older_for_that` in `crates/league/tests/service/verdicts.rs`.

## Cost
None.
