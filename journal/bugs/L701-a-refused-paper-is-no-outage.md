# L701. A database that refused results left the race to its quitter's record

**State:** fixed. **Found by:** a tester.

## How it showed
A synchronous standby was down, or the tables' disk full, for 100 s. Three finishers got 503 and left. The race was rated by the quitter's old standings, in 3 of 3 each, and once the quitter won.

## Cause
A note of uptime was taken for proof that papers could be kept. It needs no new page, and one that waits for the standby is committed locally.

## Fix
Any batch of players' requests that fails at the database ends an outage, which the copy's next note says.
A copy that dies before that note forgets it.

`/health` wrote only a nonce. It now writes and deletes a paper of 8 kB too (`counting/probe.rs`), once a minute and after any failure. Simply to fail it after a failed batch would have a balancer drop copies under load, and never take them back.

## Tests
`a_result_that_the_database_refused_leaves_the_race_to_no_quitters_record` in `crates/league/tests/service/abandoned.rs`. `a_copy_that_can_keep_no_paper_is_not_healthy` in `keeping.rs` there.

## Cost
After one such failure, no race that was under way is rated by standings while a quorum is silent. A disk that fills while nobody hands in is found out within a minute.
