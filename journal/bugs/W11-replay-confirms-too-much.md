# W11. `replay` confirmed a removal that the marks deny

**State:** fixed, but for [X11](X-no-fix.md). A void's false removal after its standings is named, not rejected. **Found by:** a review.

## How it showed
Two keys of three recorded that the winner had timed out at frame 0. The winner's own replay, in which all its inputs count, confirmed that it came last. So it did with forged charges, and a void's forged standings.

## Cause
The ranking went by the log's removals, which were never held against the roll. Nor was anything else that the log has.

## Fix
Every recorded change must be one that the roll makes, and the charges must be the roll's (`replay/check.rs`). A void's standings and charges are confirmed if the undisputed inputs reach their frame, and otherwise `replay` says that they are not.
From version 5 on, a void's teams must be those of the game's starting state. They were held against the game only at a finish, which a void lacks.

A void's removals were left out at first, on the assumption that nothing can be checked without an agreed last frame. But the standings sign a state, and the roll can be played as far as the inputs go.
So a removal is confirmed if the roll makes that very decision within the undisputed inputs. It is treated as wrong standings are if an input of that seat counted after it, by the standings' frame.
Any other is in `Replayed::unconfirmed_removals`, and `replay` names it.

## What is left
A quorum of liars can date a removal after the standings, leave the standings out, or bring the proof of an early fork. `replay` then says that this removal is not confirmed, but exits with 0, and the league ranks by it.
Past the signed state a file may follow a fork that the proof is not of, so a difference there convicts nobody. A void of version 3 has no removal confirmed.
The league could ignore a removal after the standings. That was not built: a true quitter would then keep its place by a friend's void, and the same liars could forge the standings.
Since [L316](L316-a-friends-void.md) such a void gains them nothing, unless they forge a finisher too. `a_void_ranks_nobody_by_a_removal_that_nothing_confirms` in `crates/league/tests/service/known_issues.rs` is expected to fail.

No new version mends it. A quorum needs no forgery: it can strike the victim and time it out by its own marks, which every replay must confirm (X11).

## Tests
The tests of `crates/lab/tests/holes.rs` that begin with `a_replay`. `a_replay_does_not_confirm_a_void_with_a_removal_that_its_marks_deny` failed before. Two more show a true removal confirmed, and the first two dodges named.
`a_void_is_not_confirmed_if_its_quorum_signed_other_teams_than_the_games` is in `saved_replays.rs`.
Of 480 simulated races with a fork and a seat that was killed, quit or was cut off, 340 were void with a removal. Each of the 1,596 files of a seat with that result confirmed it alone.

## Cost
A void race is played twice as far as its standings, and its roll once more if it has a removal.

## What failed
A tester found that the first form rejected a true void, given only the file of the seat that was shown the other input. Where the result's own proof can explain the difference, the standings are now only "not confirmed".

Exit 1 for such a removal was built, and taken out. No inputs confirm a true removal that takes effect after the fork either, so it refused 11 of 16 simulated true voids with a removal due half a second before the fork.
A tester then showed it on real races that the last release had saved and confirmed. That takes one cheater, and the false removal takes a quorum.
