# L13. A player who gives up on a paused quorum is fined as the quitter

**State:** open. **Found by:** a tester.

## How it showed
Three of four were stopped for 63 s, and the fourth gave up. All handed in records. The one that never failed was fined 10.79, and each of the others 3.67.

By reading, a cheater among those who slept can also hand in a later certificate than honest records have, in which that player's kart stands still. So can a void's standings be. Neither has a test.

## Cause
The blame goes to the fewest seats whose dropping out explains the records (`rating/blame.rs`). One who hears nobody, against three who hear one another, looks like one whose own line failed.

## What was tried
Nothing yet. A group that is a quorum and still has no result can't be explained by one dropout, so the blame could go to that group, or to nobody.

## Tests
`one_who_gave_up_on_a_paused_quorum_is_not_blamed_most` in `crates/league/tests/service/known_issues.rs` is expected to fail.

## Cost
None.
