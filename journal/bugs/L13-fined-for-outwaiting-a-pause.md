# L13. A player who gave up on a paused quorum was fined as the quitter

**State:** fixed, but for seats that don't own up, which has no fix. **Found by:** a tester.

## How it showed
Three of four were stopped for 63 s, and the fourth gave up. All handed in records. The one that never failed was fined 10.79, and each of the others 3.67.
By reading, a cheater among those who slept could also hand in a later certificate than honest records have, in which that player's kart stands still.

## Cause
The blame went to the fewest seats whose dropping out explains the records. One who hears nobody, against three who hear one another, looks like one whose own line failed.
Only those who slept know better, and their records did not say.

## Fix
- A record owns up: `dropped_out` says that its process was stopped for a window as the race broke off, or crashed and was not let in again. If those seats, with any that are silent, are what denied
  the quorum, the league takes them for the ones who went (`verdict.rs::dropouts`). That also clears the half that stayed when the other half restarts at once.
- A certificate then does not count if most seats show an earlier one, and one who stayed does (`verdict.rs::newest`).
- Nobody is blamed who might as well have stayed. Before, everyone paid a hundredth of a fine for the chance that all had gone.

The standings of a void are a matter of the votes: see [W2](W2-ranked-last-for-giving-up.md).

## What failed
On paper, two rules that need no new field: to blame a quorum that still hears itself, or to blame nobody then. A quitter with one friend who stays in touch and stops voting
leaves just the same records. The first rule fines the honest for that, and the second lets the two lock in any lead.

A tester broke the first fix in three ways, with real players.
- Two of four quit and showed an early certificate, and one of them owned up. An honest player launched its frozen game again, so it owned up too, and had no certificate. The league went by half of the
  certificates shown, which gave the quitters' standings, and it fined the honest two 10.83 and 5.41. The fix had caused that. Now a seat that shows no certificate is against none,
  and one that owns up is spared wherever it still heard a group that was short of a quorum even with it (`blame.rs`).
- One of three was gone for good, and another crashed and owned up. The third paid 4.42, since silent seats were counted toward the quorum that was left. They no longer are.
- A sleeper took back its `dropped_out` with a second record, whose later certificate put the one who gave up last. A seat has now owned up if any of its records does.

## What has no fix
A seat whose line failed does not know it, and a quitter need not say. Each side's record then mirrors the other's, so a rule that never fines one who stayed never fines a quitter
either, and [then quitting pays](../abandoned-races.md). The league still shares that fine by likelihood, so one who stayed pays most if three of four don't own up. Nor can it tell a quitter's silence from that of a player who can't reach it
while it is up. That fine is taken back when the record comes.

A sleeper that never owns up can also cost that player its place, if the others who do are too few to have stopped the race. To cut off its certificate then too was not tried:
on paper it lets a quitter choose earlier standings whenever another seat has crashed shortly before.

## Tests
In `crates/league/tests/service/abandoned.rs`: `one_who_gave_up_on_a_paused_quorum_is_not_fined`, `a_cheater_in_a_paused_quorum_cannot_have_the_one_who_gave_up_rated_last`,
`a_restart_lets_no_quitters_choose_the_standings_or_pass_on_their_fine`, `one_who_stayed_is_not_fined_beside_a_silent_seat_and_one_that_owns_up`, `a_sleeper_cannot_take_back_that_it_owned_up`,
`quitters_that_own_up_do_not_choose_the_standings` and `one_who_restarts_in_a_race_that_has_stopped_is_not_fined`. In `crates/lab/tests/faults/abandonment.rs`:
`those_who_slept_or_crashed_own_up_and_those_who_waited_do_not` and `a_pause_that_the_race_outlived_or_that_came_after_its_end_is_not_owned_up_to`.
`a_sleeper_that_never_owns_up_cannot_have_the_one_who_gave_up_rated_last`, `a_duellist_who_stayed_is_not_fined_though_the_quitter_says_that_it_did` and `one_who_gave_up_on_a_quorum_that_does_not_own_up_is_not_blamed_most`
in `known_issues.rs` are expected to fail.

## Cost
A record's `account` has a new field. Those who slept pay a whole fine, and not a third. A duellist who restarts after its rival has quit and lied pays the whole fine, and not half.
One who comes back only after the rest have given up pays a whole fine too, if a quitter lies. A cheater's late certificate counts if so many honest seats show none that the rest are no majority.
