# L17. In a folder that several races share, the league was sent no paper, or another race's

**State:** fixed. **Found by:** a review.

## How it showed
By reading, and then in the tests below. A process that was killed as it took a folder over could part the last race's `abandonment.json` from its `race.json`. `hand_in_saved` then said that the race had no paper,
so its player was fined for silence. And if the race was not found, or not within a second, the latest race's paper was sent in its place, and was refused for good as invalid.

## Cause
`DataFolder::of_race` knew a record only by the label beside it, and gave `None` both for "not here" and for "the disk is slow".

## Fix
A record's own word for its race counts, as a result's did. A disk that fails, or takes over 4 s, is an error, and the slow one is tried again. Only a paper that is found for the race is sent.

## Tests
`a_record_is_handed_in_though_it_was_parted_from_its_label` and `one_races_paper_is_never_sent_for_another` in `crates/league/tests/service/keeping.rs`.
`a_disk_that_is_slow_to_find_a_paper_is_asked_again` is there too, and `.ci/league` runs it.

## Cost
`of_race` returns a `Result`.
