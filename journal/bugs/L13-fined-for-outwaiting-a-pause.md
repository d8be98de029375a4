# L13. A player who gave up on a paused quorum was fined as the quitter

**State:** fixed. **Found by:** a tester.

## How it showed
Three of four were stopped for 63 s, and the fourth gave up. All handed in records. The one that never failed was fined 10.79, and each of the others 3.67.
A cheater among those who slept could also hand in a later certificate than honest records have, in which that player's kart stands still.

## Cause
The league took the seats' word for who had gone, and silence for a confession. But a seat whose line failed does not know it, a quitter need not say, and a silent seat may only be unable to reach the league.

## Fix
No word of a seat counts any more, and all the rules that weighed them are deleted.
- Nobody is fined for an abandoned race. A proved cheater still is.
- From version 5, each checkpoint vote says whether its standings are fair, and the league rates by the newest certificate that a quorum called so. That needs no other record to be in.
- For races of version 4, every record has the last signed input of each seat. A certificate from after a member's last input gives way to one from less than two checkpoints before it (`verdict.rs::newest`).
  Only that member can sign a later input, and an honest record keeps a quitter from claiming an earlier one.

## What failed
Two rounds of rules kept the fine, and had records own up with `dropped_out`. With real players, testers had those who stayed fined up to 12.38 in five more ways, most with no liar: a pause
that began 4 to 10 s before the race broke off, a crash beside silent seats, a dropout who came back after another had left. One sleeper that did not own up let a late certificate count.

To fine only those who own up would fine the honest for a crash, and no liar. To go by the suspensions in the log failed on paper: a cheater in a bare quorum can keep them from being recorded.

A tester then had two quitters of four choose any earlier standings, in 8 of 8 real races. One of them had a new process admitted that never raced, so honest records showed no input of that seat, and its own early record did.
Only an input of a seat's latest process counts now (`a_process_that_never_raced_lets_no_quitters_choose_the_standings`). So one who gave up, and is then admitted again without racing, is not protected from a cheater's late certificate.

## What was left in version 4
While the cheater's certificate is the only one, it counts. That takes a restart or the silence of the player who gave up, and of every honest sleeper, and it ends with the first of their records.
One more rule was tried: standings from after a member's last input rate nobody, while only one seat shows them. Its test below then passed, but two quitters of four erased a defeat whenever one honest record was missing
(`quitters_cannot_have_the_race_rated_from_long_before_their_last_inputs`, `a_process_that_never_raced_lets_no_quitters_choose_the_standings`). The league has the same papers in both cases.
That takes only one player who closes a frozen game by force, where this bug takes a minute's pause of a quorum and every honest record missing. So it was taken out.

A member that stops driving but stays heard pins the standings, if half of the seats are its friends ([L24](L24-a-pinned-lead.md)).

## Tests
In `crates/league/tests/service/abandoned.rs`: `nobody_is_fined_for_an_abandoned_race_whatever_the_records_say`, `a_cheater_in_a_paused_quorum_cannot_have_the_one_who_gave_up_rated_last`,
`quitters_cannot_have_the_race_rated_from_long_before_their_last_inputs`, `quitters_that_own_up_do_not_choose_the_standings` and `a_restart_lets_no_quitters_choose_the_standings`.
The first was seen to fail with a fine for silence put back, though not with all of the old rules.
In `crates/lab/tests/faults/abandonment.rs`: `every_record_shows_the_last_input_of_one_who_gave_up`. 
The three cases that version 4 failed now pass, in `abandoned.rs`: `a_late_certificate_does_not_count_while_it_is_the_only_one`, `half_of_the_records_protect_one_who_restarted_and_then_gave_up` and `most_records_protect_one_who_was_let_in_again_and_never_raced`.
A quorum signs their late certificate, and only the liar calls it fair. `in_version_4_a_late_certificate_gives_way_to_one_from_before_a_members_last_input` keeps the old rule to its cases.

## Cost
Quitting can lock in a lead ([L21](L21-quitting-can-lock-in-a-lead.md)). That gives up what `docs/league.md` said, that whoever dropped out is fined. It was none of the numbered promises.
P56's "as it last stood" now means with every member still driving, so it may be from before one dropped out who was not yet removed. A record is longer by a signed run for each seat.
