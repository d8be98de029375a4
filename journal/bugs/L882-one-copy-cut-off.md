# L882. One copy turned results away, and another rated the race by its quitter's record

**State:** fixed, unless that copy dies before it reaches the database again. **Found by:** a tester. It is what was left of [L701](L701-a-refused-paper-is-no-outage.md) with several copies.

## How it showed
The copy that the players reached lost its line to PostgreSQL for 100 s. Three finishers got 503 and left, and the other copy ended the hearing, in 3 of 3. Once the quitter had the win.

## Cause
An outage was taken to be known by the time that a hearing ends. But a copy can tell of its failures only through the database.

## Fix
A copy remembers when its run of failures began. Once it is back it notes the outage, whether or not requests still come to it, and has the races whose hearings ended since then rated anew.
It looks twelve times, since another copy may be ending a hearing just then.

## What failed
At first a failed `/health` counted too. A tester cut off a spare copy that only a balancer asked, and its return un-rated five races that the other had rightly rated. Now only a batch with a player's request in it counts. That still took [a copy's own chores](L1020-a-chore-was-a-player.md) for players.

## What is left
A run lasts until the copy is back, so two players who are turned away far apart un-rate the races of the time between too, if a quorum is silent in them.
The wrong rating stands until that copy is back, and if it dies first, until a finisher is. To the others, a copy that is cut off looks just like one that was killed and failed nobody.
To count each lost copy as an outage would let every restart of one erase the defeats of quitters, and was not built.
`a_hearing_is_rated_anew_though_the_copy_that_turned_players_away_dies` in `known_issues.rs` and `the_time_between_two_players_who_are_turned_away_is_no_outage` in `crates/league/src/database/servers/tests.rs` are expected to fail.

## Tests
`a_hearing_that_ended_while_a_copy_turned_players_away_is_rated_anew` and `a_copy_that_failed_only_its_health_check_has_no_race_rated_anew` in `crates/league/tests/service/abandoned.rs`. The tests of `upgrade.rs` there take both releases' databases through the new migration.

## Cost
An index of the abandoned races. The first copy of an upgrade reads all races to build it, and running copies can't count results meanwhile.
