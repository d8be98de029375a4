# L4. One liar had honest players fined for a race that never started, and quitters chose a race's standings

**State:** fixed. **Found by:** a tester.

## How it showed
- Exactly a quorum came. The liar took the others' votes for the start, kept its own, and handed in a record with the start. The rest had called the race off, and had no record. Each was fined 16.5, and the liar 0.2.
- Four quitters kept their votes for a void to themselves, and showed it with the certificate of frame 120. That beat the honest side's frame 3480, and the leader was placed seventh.

## Cause
"Named in the start" was taken for "was racing". And any ruled end counted as further on than any certificate, though a void ranks nobody.

## Fix
- A race is held against its seats only if a record shows that a quorum knew of the start: by a certificate, by any later ruling, or by a signed input of each. Otherwise it is called off, and only a proved cheater is fined.
- Only a ruled finish counts as further on, in the league and in `Abandoned::progress`.

To blame only the seats that signed such a certificate would let most quitters go, since it need have only a quorum's signatures.

## What failed
At first only a certificate or a ruling would do. Half of the seats could then deny a result for nothing, if they signed no checkpoint from the start on.
So a record with no certificate now carries one signed run of each seat. A seat that signs none has not raced, and is no better off than a no-show.

## Tests
In `crates/league/tests/service/abandoned.rs`, `a_start_that_one_seat_kept_to_itself_is_held_against_nobody`, `quitters_who_keep_a_void_to_themselves_do_not_choose_the_standings`
and `a_duel_with_no_checkpoint_is_noted_as_abandoned_only_if_both_raced`. Also `a_record_with_no_checkpoint_still_proves_who_raced` in `crates/lab/tests/faults/abandonment.rs`, and
`a_racer_is_proved_only_by_its_own_signature_since_the_start` in `crates/sync`.

## Cost
A record has two new fields, `claims` and `racers`. A race with no certificate has no standings to rate. Since [L13](L13-fined-for-outwaiting-a-pause.md), no abandoned race is fined.
