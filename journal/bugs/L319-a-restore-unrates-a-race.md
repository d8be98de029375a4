# L319. A restore unrated an abandoned race for good

**State:** fixed, but for a race of which a quorum is silent. **Found by:** a tester.

## How it showed
Every paper came back, and nobody was rated, since two killed seats never had a record.

## Cause
After a known loss, any silent seat was taken to hold a paper.

## Fix
If a receipt shows a lost record, and none shows a result, the race is heard as after an outage: it is rated unless a quorum is silent. The table `losses` keeps that while the race itself is missing. A race whose hearing was over is not marked at all.

## What failed
At first every restored race was heard so. A tester lost a duel's result, and its loser won by a record from when it had led: `a_restore_gives_a_duels_loser_no_win`.

## What is left
A race whose records are all in the backup, and whose hearing was not over by then, shows no loss and waits for every seat.
A race of which a quorum never had a paper stays unrated. The league then holds just what it would if that quorum's result had been lost, and to rate it could give a quitter the win.

## Tests
`an_abandoned_race_is_rated_again_once_its_papers_are_back` in `crates/league/tests/service/keeping.rs`. `a_restore_unrates_no_race_of_which_a_quorum_never_had_a_paper` in `known_issues.rs` is expected to fail.

## Cost
A race may be rated by older standings until a lost paper is back. So a loser who had a receipt for a record before the result was lost still has the win until then, where the last release rated nobody.
