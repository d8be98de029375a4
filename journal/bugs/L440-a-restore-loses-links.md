# L440. A restore lost confirmed links for good

**State:** fixed for a player who has a paper of the race. **Found by:** a review.

## How it showed
The race came back with its players, and its links did not.

## Cause
`join` offered them once, and kept nothing.

## Fix
It saves them in the race's folder, and posts them before each paper. So a database that has the paper's folio has them too.

## Tests
`a_link_comes_back_with_its_race` in `crates/league/tests/service/handing_in.rs`.

## Cost
One more request for each link and paper. A link has no receipt, so a player who ended with no paper does not find out its loss.
