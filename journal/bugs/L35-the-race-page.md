# L35. A race's page said false things, and its check failed

**State:** fixed. **Found by:** a tester.

## How it showed
- Its link to "the roster" gave the whole race, so `skidline verify` failed with "missing field `race`".
- It said that an abandoned race is rated "against those who likely dropped out". Nobody is, and those who stayed were marked "abandoned".
- It said that a majority had signed a duel that one of two had signed, and had no note for the leaver.
- "Rating" meant a change on two pages. A running race was "Called", two players named Ann looked the same on a phone, there was no search, and a wrong path gave JSON.

## Cause
Each state had one fixed sentence, which outlived the rule that it was written for. Nothing ran the check.

## Fix
The page is made from the race's papers and placings (`http/pages/race.rs`). It offers the roster and every paper as a file, with the command that checks each. The search has a table of its own,
since an index of `players` would be written eight times a race.

## Tests
`check_that_a_page_suggests` in `tools/league/cases.py` saves the files and runs the commands, for each kind of ending. `crates/league/tests/service/pages.rs` has the words.

## Cost
A race's page reads its results, which liars can make megabytes long. Records of abandonment are now public, as results were. The search ignores case only in ASCII.
