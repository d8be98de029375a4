# L213. A cancelled wait for the standby got a receipt

**State:** fixed. **Found by:** a tester.

## How it showed
The standby went down as a result was filed, and an operator cancelled the stuck commit. The player had a receipt, and after the failover the race was open.

## Cause
PostgreSQL answers such a commit with success, and a warning. Its rows can be read from then on too, so a second seat's receipt, or a call, could rest on a mere read of them.

## Fix
Any warning fails its statement (`database/warnings.rs`). And each read that a receipt or a call rests on is followed by a write on the same connection (`Connection::vouch`).

Two other ways were weighed, and not built. A second commit after a slow one can be cancelled too. `pg_stat_replication` takes rights that a league's role need not have.

## Tests
`cancelled_wait` in `tools/league/cases.py`, which cancels every wait for 5 s.

## Cost
On PostgreSQL, one more commit for each batch of lookups that finds a result, and for each batch that hands out calls. A server that warns of anything else in a statement fails that too.
