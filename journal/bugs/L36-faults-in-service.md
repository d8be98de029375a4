# L36. Five faults of a league in service

**State:** fixed, but that the league does not assign relays. **Found by:** a tester.

| how it showed | cause | fix | test |
|---|---|---|---|
| After a planned switch of PostgreSQL, 52% of `/health` checks failed for 30 minutes | The old primary came back as a standby, and a pool kept any connection that answered a ping | A connection must be able to write, when it is made and each time that it is given back | `switched_postgres` |
| A copy with 300 files and 400 players could not reach its database again until they left | Clients could take every file | A copy raises its limit as far as it may, and keeps 100 files from clients | `crowd_takes_the_files` |
| Four and four who hid behind different relays were matched, called off, held for 72 s, and matched again | The league knew nothing of who can reach whom | An entry may name its one way in, and those who name different ones never meet | `players_who_hide_behind_different_relays_are_not_matched` |
| A key that was still in a race asked 3.5 times a second: 179 requests for one race that was called off | Its request was answered after 250 ms | It is held for 3 s like any, and tries to enter again after 0.25, 0.75 and 1.75 s | `a_key_that_is_still_in_a_race_asks_no_more_often_than_any_and_enters_once_that_is_over` |
| With 20 views a second of a slow page, `/health` failed 14 times of 15 | It shared the pages' four connections | It has its own | `slow_pages` |

The first, second and last tests are in `tools/league/cases.py`, and the others in `crates/league/tests/service/queue.rs`.

## What failed
`BEGIN READ WRITE` as a connection is made finds a standby. It does not find a primary that has been set to read only, nor a connection that is in the pool by then.

Simply to hold a held key for 3 s would delay nearly every player, since the next request for a race usually comes just before the last one's result is counted.

## What is left
The call should name the race's relays. Until it does, those who hide behind a relay of their own may wait for ever: `one_who_hides_behind_a_relay_of_its_own_gets_a_race` in `crates/league/src/queue/matching/tests.rs` is expected to fail. The players of a race that is called off are still held until its likely end, since nobody can prove that it was.

## Cost
One more connection to the database, and a `SHOW` in place of a ping.
