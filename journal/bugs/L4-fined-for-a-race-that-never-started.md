# L4. One liar had honest players fined for a race that never started, and quitters chose a race's standings

**State:** fixed, at a price that is a known issue. **Found by:** a tester.

## How it showed
- Exactly a quorum came. The liar took the others' votes for the start, kept its own, and handed in a record with the start. The rest had called the race off, and had no record. Each was fined 16.5, and the liar 0.2.
- Four quitters kept their votes for a void to themselves, and showed it with the certificate of frame 120. That beat the honest side's frame 3480, and the leader was placed seventh.

## Cause
"Named in the start" was taken for "was racing". And any ruled end counted as further on than any certificate, though a void ranks nobody.

## Fix
- A race is held against its seats only if a record shows that a quorum knew of the start: by a certificate, or by any later ruling. Otherwise it is called off, and only a proved cheater is fined.
- Only a ruled finish counts as further on, in the league and in `Abandoned::progress`.

To blame only the seats that signed such a certificate would let most quitters go, since it need have only a quorum's signatures.

## Tests
In `crates/league/tests/service/abandoned.rs`, `a_start_that_one_seat_kept_to_itself_is_held_against_nobody` and `quitters_who_keep_a_void_to_themselves_do_not_choose_the_standings`.

## Cost
Half of the seats can now deny a result for nothing, if they sign no checkpoint from the start on. They could already keep such a race from being rated, but were fined. So can honest players who all quit in the first two seconds.
That is less bad than fining the innocent. It would take one signed run of each seat in a record to tell the two apart, which is a change of format.
`a_duellist_that_signs_no_checkpoint_and_quits_is_fined` in `known_issues.rs` is expected to fail.
