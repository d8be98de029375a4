# W6. A minority talked an honest seat out of the lobby

**State:** fixed. **Found by:** a review.

## How it showed
Two of five sent one seat join requests with other settings. It gave up within a second. They started with the rest, and it was ranked last. Three of seven did that twice, and then had two results.

## Cause
A peer gave up at once if those who differed left no quorum. Among five or seven, a minority does.

## Fix
It gives up at once only if more differ than can be liars (`policy/settings.rs::hopeless_settings`).

## Tests
The W6 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
A lobby of five with two seats that really have other settings takes a minute to end. The game is told which setting at once, as before.
