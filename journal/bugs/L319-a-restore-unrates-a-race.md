# L319. A restore unrated an abandoned race for good

**State:** fixed, but for a race of which a quorum is silent. **Found by:** a tester.

## How it showed
Every paper came back, and nobody was rated, since two killed seats never had a record.

## Cause
After a known loss, any silent seat was taken to hold a paper.

## Fix
Such a race is heard as after an outage: it is rated unless a quorum is silent. Only where a receipt shows that a result is lost does it wait for every seat. The table `lost_results` keeps that while the race itself is missing. A race whose hearing was over is not marked at all.

## What is left
A race of which a quorum never had a paper stays unrated. The league then holds just what it would if that quorum's result had been lost, and to rate it could give a quitter the win.

## Tests
`an_abandoned_race_is_rated_again_once_its_papers_are_back` in `crates/league/tests/service/keeping.rs`. `a_restore_unrates_no_race_of_which_a_quorum_never_had_a_paper` in `known_issues.rs` is expected to fail.

## Cost
A race may be rated by older standings until a lost record is back.
