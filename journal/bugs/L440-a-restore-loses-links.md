# L440. A restore lost confirmed links for good

**State:** fixed for a player who has a paper of the race. **Found by:** a review.

## How it showed
The race came back with its players, and its links did not.

## Cause
`join` offered them once, and kept nothing.

## Fix
It saves them in the race's folder, and offers them again after each paper that it hands in.

## Tests
`a_link_comes_back_with_its_race` in `crates/league/tests/service/handing_in.rs`.

## Cost
One more request for each link and paper. A link has no receipt, so a player who ended with no paper does not find out its loss.
Nor does one whose process ends between the paper's receipt and the link.

## What failed
The links went first, so that the paper's folio would cover them. But they share the readers' connections, and a tester's crowd of readers kept a result out for over a minute.
`a_link_that_the_league_fails_on_keeps_no_paper_back` guards that.
