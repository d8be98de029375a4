# L28. Across a restore, a request was good twice, and one life was called twice

**State:** fixed for clients that name a copy and give `waited_ms`, as ours does. Open for the rest, and for the requests before a player's first answer. **Found by:** a tester.

## How it showed
Two keys were called, and the league was restored from a backup within 8 s. The very same bytes then got a second roster for the same lives.
With real players and no attacker, 4 lives were in two rosters in 52 restores.

## Cause
Nonces and tickets go back with the database. A player whose call was lost on its way asks again with the same life, and a ticket in a backup that is under 5 s old has yet to lapse.

## Fix
A restore stops every copy. So a copy refuses as `stale` a request that was signed before its start, and the client signs it anew.
So it does from when it meets [another server of the database](L460-a-short-rewind.md), which `lagging_replica` in `tools/league/cases.py` tests.
And from when it finds that a note of uptime has gone, as after a snapshot of a machine's memory: `a_copy_that_sees_its_database_go_back_takes_no_request_from_before`. That counts as an outage too.

## What is left
A request can still be made again within its 30 s in the second before a copy looks at the note, at a copy that looks only after another has written a new one, or if it was signed by a clock that is ahead.
A copy could remember its own nonces, but the request can go to another, and they share nothing but the database.
A copy that has read nothing since the snapshot sees just what it would if the request were new, so no rule of its own can refuse it. The request would have to name one copy, and copies are behind one address.
To refuse every time that is ahead of the league's would close the last case, and break the 30 s that clients are promised. The note's first form took [a clock that was set back](L880-a-clock-set-back-was-a-rewind.md) for a rewind.

A life that asks again is called again, since the database is just as if it had never asked. That gives no wrong answer. A process takes one call, and a race's signatures are good in no other.
In the other race it is a no-show, which is not rated, and not barred either, since the note that it was given the call is lost or was never made. Its rivals there may have no race.

The client could take a new life whenever an answer is lost. That was not done: a paused copy can then save the old life's ticket over the new one's, and the player would miss its race for a mere pause ([L12](L12-barred-for-a-paused-copy.md)).

## A second reading
A review finds that this holds for requests, but not for a life. A request could say when its life first asked. A copy could then answer `missed` if that is before its start or its last rewind, and it holds no call for it.
The objection from L12 no longer holds, since no request overrides a later one of its key. 

Both were built with [the leases](../leases.md). An entry has `waited_ms`, and a copy that has not had the key since the life first asked answers `missed`, if that was before its start or its last rewind, or over 30 s ago.
And a request may name one copy. Only that process ever takes it for new, and it keeps those nonces in memory, so no database can bring one back. Copies ask one another, so one address will do.

## Tests
`a_request_from_before_a_copy_was_started_must_be_signed_anew` in `crates/league/tests/service/requests.rs`.
`an_old_database_calls_no_life_that_has_been_called_before` and `a_request_that_names_a_copy_is_good_once_though_the_database_goes_back` in `leases.rs`.
`a_request_is_good_once_though_the_database_goes_back_under_running_copies` in `known_issues.rs`, whose request names no copy, is expected to fail.

## Cost
A request that is on its way as a copy starts is made twice, and so is the first of a client whose clock is behind.
