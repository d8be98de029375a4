# L440. A restore lost confirmed links for good

**State:** fixed. **Found by:** a review.

## How it showed
The race came back with its players, and its links did not.

## Cause
`join` offered them once, and kept nothing.

## Fix
It saves them in the race's folder, and offers them again after each paper that it hands in.
That left out a player with no paper, and one whose process ended between the receipt and the link. A link has no receipt, and released clients take no other answer to it than 204.
So each `join` offers the links of all earlier races again, the newest first, with the call if the race is lost too. `hand_in_saved` offers them with no paper as well.

## Tests
`a_link_comes_back_with_its_race` and `a_link_comes_back_with_a_player_who_has_no_paper` in `crates/league/tests/service/handing_in.rs`. `link_without_a_paper` in `tools/league/cases.py` runs the real `join`.

## Cost
One more request for each link and paper. A player who gives links sends those of one earlier race each second, until it is through. A link with no paper comes back only at the next start.

## What failed
The links went first, so that the paper's folio would cover them. But they share the readers' connections, and a tester's crowd of readers kept a result out for over a minute.
`a_link_that_the_league_fails_on_keeps_no_paper_back` guards that.
