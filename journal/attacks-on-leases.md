# Attacks on the leases

A second reader held [the leases](leases.md), the archive, the relays' places and the addresses in the call against P50 to P58, P68 and P91 to P102.
**The argument for the leases held.** The faults were beside it.

## Found

| | | test |
|---|---|---|
| **Any key could declare an outage**, with `--outage`. Mended | A paper for a race that the database lacks, named within the last 2 s, might be for a call that is owed. It was answered 503, and that counted as an outage. So one request un-rated every abandoned race with a silent quorum. Now a race that is saved late is marked by itself. | `a_paper_of_a_race_that_was_never_called_makes_no_outage` |
| **A player could put its own build in a stranger's roster.** Mended | A call took each life's latest ticket, which may have changed since the match, and the roster has the first seat's build. The gap is one run of the matcher. | `a_ticket_that_has_changed_its_build_since_it_was_matched_is_not_called_with_it` |
| A race that a restore has lost passes for archived. Mended since | | [L1101](bugs/L1101-lost-and-then-archived.md) |

The first test of the first fault was a duel, and passed: one silent seat of two is no quorum.

## A record under faults

[The trial](data/a-record-of-the-league-under-faults.patch) runs three real copies for 90 s. Every few seconds one is killed, stopped or paused, and half of the time the database's tables are locked round that.
24 keys race duels, each asking in two pools at once, and asking again as soon as it is called. Some are then proved to have cheated. Other requests go to each copy twice.

From what the players got, it checks that no life is in two rosters, no key is called before its last race's result was sent or its likely end, and none is called after the receipt that bars it.
No request may be good twice, no receipt's paper may be lost, and each player's count of races must be the number that it was called to.

| database | `--outage` | seed | faults of a copy, of the database | races, each with a receipt | bars | requests sent six times | broken |
|---|--:|--:|---|--:|--:|--:|--:|
| SQLite | 10 | 1 | 10, 7 | 342 | 24 | 185 | 0 |
| PostgreSQL | 10 | 2 | 8, 5 and 3 crashes | 309 | 29 | 179 | 0 |
| PostgreSQL | 0 | 3 | 8, 5 and 3 crashes | 335 | 25 | 189 | 0 |
| PostgreSQL, after the two mends | 10 | 4 | 5, 5 and 3 crashes | 390 | 32 | 188 | 0 |

No race had to be brought back by its call. With the holds, the bars and the named nonces taken out of the service, a run of 20 s showed 85, 38 and 26 breaks.

**That is four races a second, of debug builds, on a busy machine.** It has no standby, no cut line between copies, no wrong clock, no restore and no two deaths at once.
No trial in the gate puts copies with an `--outage` under load and faults: `torture` and `.ci/league` run without it, and the stack has few races.

## Tried, with no fault shown

A cheater kept 12, 30 and 60 requests to leave the queue open at one copy, each of which takes its lease anew, while its proof went to the other. The bar was saved within 0.5 s each time.
But nothing gives a bar the right of way, and a filing that waits for 8 s counts as an outage. It was not tried with a slow database.

## Only read

- **The model has one key.** A call of several is saved whole or not at all, so one seat's new lease drops the others' roster too. It also lacks a taking that is given up while its transaction goes on, a call that is too late to start, and giving up on a race. No break was found in those.
- **After an outage longer than `--outage` and a hold, every term has run out.** A dead copy's row may then be deleted before its heir has saved its calls, even by that heir. Those races come back with their players, as lost, though only one copy died.
- **A copy whose clock is set back by over 30 s refuses all other copies**, until it is back where it was. It has forgotten those seconds' nonces, and copies, unlike players, have no other way to sign. With `--outage` it then lets go of no key, so a paper that bars one of its keys gets no receipt elsewhere.
- **A backup has the rows of the copies that were at work.** After a restore with `--outage`, their players wait as if a copy and its heir had died, and papers of lost races get 503 until those terms run out.
- **P51 is weaker with `--outage`,** which the stack turns on: a roster may be only in memory, whenever the database takes 0.2 s. P91's early freeing is weaker at any copy but the one that called the race.
- What copies ask is signed by the league's key, for one process, and is good once. No text that the league signs for a player begins as that does.
- A hidden player's entry has only its relays' addresses, and its socket neither sends nor takes anything directly, in reserve or at a rejoin. An address is stored only in `calls`, for 40 s, and is in no page and no archive. A relay's login has the address that asked for it, but is in no call.
- A player that lingers after its result is waited for before the outbox closes, so a late proof is still handed in.

## The changed tests

All are as strict as they were, or test what replaced their subject, but for these, which [have been restored since](collapse.md#the-tests-that-changed).

| | |
|---|---|
| `peak --fault outage` | It crashed the primary and promoted after a minute, which is what the old design did not recover from. `hang` took its place, and keeps the server and its connections. Nothing now tries a long outage that ends in a failover. |
| `one_life_is_never_in_two_rosters`, `a_clock_that_is_set_back_keeps_nobody_out_of_the_queue` | They change rows, and so now restart the copies. No test has a running copy answer `missed` for a call that has grown old, or take in a key that left while the clock was ahead. |
| `held_rows` | Its oldest ticket used never to lapse. Now its row is locked before it is matched, so it leaves the room at the first call, and is in the way of only one of the five races. |
| `keeps_each_room_together` | It goes by the proxy's header, and not by the introducer's sockets. New rooms need only reach both, one of eight, where it was five of 32. |

`cut_off` makes three outages last for the 7 s that they always claimed, and so up to some seconds less than on a busy machine before. It now also checks that something was dropped.
