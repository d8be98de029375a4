# L319. A restore unrates an abandoned race for good

**State:** open, and has no fix if the silent seats and the possible liars make a quorum. **Found by:** a tester.

## How it showed
Every paper came back, and nobody was rated, since two killed seats never had a record.

## Cause
After a known loss, any silent seat is taken to hold a paper.

## What was done
Two fixes were built, and both undone, since each gave a wrong win.
- Rating every restored race unless a quorum is silent. A tester lost a duel's result, and its loser won by a record from when it had led.
- Doing so only if a receipt shows a lost record, and none a result. A loser who had such a receipt still won, until the winner came back.

A silent seat that has no paper looks the same to the league as one that holds a lost result. Places that the log has fixed are rated in any case.

No receipt can tell them apart. Take any past in which the race was rated by its records. A second past is the same, but that a silent seat hands in a result just before the database is lost, after the last receipt that anyone else was given.
The backup, and all that the others can show, are the same in both. To rate the first by its records gives the second a winner against a confirmed result, which is how both attempts failed.
Only that seat can say that it has no paper. A request for that was not built, and would not help for a seat that stays away, as those of this find did.

The rule that a paper with no news moves nobody at first kept an older record's winner after a restore, which a tester found. It is now not applied to a race that has lost papers:
`a_newer_record_that_returns_takes_back_the_win_of_an_older_one`.

## A second reading
A review finds that this holds for a duel, and wherever the silent seats and the possible liars make a quorum. With fewer silent, the others could sign that they have ended and never endorsed a result.
Records are not final today, so they don't prove that. **That is the fix left to try.** It changes what is signed, and was not built.

It was looked at again with [the leases](../leases.md), and left, for two reasons. It would mend neither test below, nor the find: in each, the silent seats and the possible liars make a quorum.
And the word can't be the league's to ask for. A process that writes a record does not know what an earlier life of its seat has endorsed, nor can it bind a later one. So only a seat that has had one life could give it, and the race's own rules would have to keep it from coming back.

## Tests
`an_abandoned_race_is_rated_again_once_its_papers_are_back` and `a_restore_unrates_no_race_of_which_a_quorum_never_had_a_paper`, in `crates/league/tests/service`, are expected to fail.
`a_restore_gives_a_duels_loser_no_win` and `nor_does_a_receipt_for_the_losers_record` guard against the two attempts.

## Cost
None.
