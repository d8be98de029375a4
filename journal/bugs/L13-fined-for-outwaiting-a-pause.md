# L13. A player who gave up on a paused quorum was fined as the quitter

**State:** fixed, but for seats that don't own up, which has no fix. **Found by:** a tester.

## How it showed
Three of four were stopped for 63 s, and the fourth gave up. All handed in records. The one that never failed was fined 10.79, and each of the others 3.67.
By reading, a cheater among those who slept could also hand in a later certificate than honest records have, in which that player's kart stands still.

## Cause
The blame went to the fewest seats whose dropping out explains the records. One who hears nobody, against three who hear one another, looks like one whose own line failed.
Only those who slept know better, and their records did not say.

## Fix
- A record owns up: `dropped_out` says that its process was stopped for a window as the race broke off, or crashed and was not let in again. If those seats are enough to have denied
  the quorum, the league takes them for the ones who went (`verdict.rs::dropouts`). That also clears the half that stayed when the other half restarts at once.
- A certificate then counts only if half of the seats show one as late, or all who stayed do (`verdict.rs::newest`).
- Nobody is blamed who might as well have stayed. Before, everyone paid a hundredth of a fine for the chance that all had gone.

The standings of a void are a matter of the votes: see [W2](W2-ranked-last-for-giving-up.md).

## What failed
On paper, two rules that need no new field: to blame a quorum that still hears itself, or to blame nobody then. A quitter with one friend who stays in touch and stops voting
leaves just the same records. The first rule fines the honest for that, and the second lets the two lock in any lead.

## What has no fix
A seat whose line failed does not know it, and a quitter need not say. Each side's record then mirrors the other's, so a rule that never fines one who stayed never fines a quitter
either, and [then quitting pays](../abandoned-races.md). The league still shares that fine by likelihood, so one who stayed pays most if three of four don't own up. Nor can it tell a quitter's silence from that of a player who can't reach it
while it is up. That fine is taken back when the record comes.

## Tests
In `crates/league/tests/service/abandoned.rs`: `one_who_gave_up_on_a_paused_quorum_is_not_fined`, `a_cheater_in_a_paused_quorum_cannot_have_the_one_who_gave_up_rated_last`,
`quitters_that_own_up_do_not_choose_the_standings` and `one_who_restarts_in_a_race_that_has_stopped_is_not_fined`. In `crates/lab/tests/faults/abandonment.rs`:
`those_who_slept_or_crashed_own_up_and_those_who_waited_do_not` and `a_pause_that_the_race_outlived_or_that_came_after_its_end_is_not_owned_up_to`.
`a_duellist_who_stayed_is_not_fined_though_the_quitter_says_that_it_did` and `one_who_gave_up_on_a_quorum_that_does_not_own_up_is_not_blamed_most`
in `known_issues.rs` are expected to fail.

## Cost
A record's `account` has a new field. Those who slept pay a whole fine, and not a third. A duellist who restarts after its rival has quit and lied pays the whole fine, and not half.
