# R30. One player missed the start, another restarted, and there was no result

**State:** fixed. **Found by:** a tester.

## How it showed
The race began with a bare quorum, and one of those crashed before the late player was let in. All were there, and gave up after a minute: 9 of 9 real races. The last release had waited for more seats.

## Cause
A first life that the start had left out lost the vote that it had had in the lobby, as if it had forgotten what it signed.

## Fix
It votes until the log admits a life for its seat. It has no state, so it proposes and accepts only admissions (`Facts::is_latecomer`).

## Tests
The R30 row of `crates/lab/tests/bugs/table.rs`, on its first seed, and `a_latecomer_votes_on_admissions_and_has_no_last_word_to_wait_for` in `crates/sync/src/node/tests/proposals.rs`.

## Cost
None.

## What failed
If the other player died for good, the latecomer was admitted and there was still no result: 9 of 9 real races, by another tester. It waited to be past the word of a last life that it never had. The roster's first life now halts at once.
