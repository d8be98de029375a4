# L1027. Four of the league's checks could fail by chance

**State:** fixed. **Found by:** a review, after [L1020](L1020-a-chore-was-a-player.md). None of them was seen to fail.

## Cause
- `two_copies_leave_the_backup_one_of_pgbouncers_twenty_servers` locked the players and then the tickets. The matcher takes them the other way round, so PostgreSQL could end the test's transaction as a deadlock.
- Two tests play a process that asks for a race once, and did so with the client. That asks again after 5 s, and the league holds a request for 3.
- `league bots` took a free port and let it go before its service began to listen. In `.ci/league`, many others take free ports just then.
- `switched_postgres` handed results in at once on a server that lacked the last notes. A request that is on its way as the copy finds that out is rightly `stale`, and the case takes no such answer.

## Fix
The test locks in the matcher's order. The two send one bare request. On Linux, `bots` keeps its port bound, and the service listens beside it. The case signs anew after `stale`, as a client does. It first waited for a note on the new server, which left out the requests just after the switch.

## What is left
The service's tests expect no 503, and a copy gives one if its database stalls for 3 s. Stalls of up to 2 s failed none of them.

## Tests
Those checks. Every assertion is as it was.

## Cost
None.
