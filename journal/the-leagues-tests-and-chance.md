# The league's tests, and chance

**The problem.** CI failed once, at the first step of `a_player_whom_no_relay_answers_is_told_so_and_races_once_one_does`, and did not say what that step gave. So the league's tests were read, and its steps of [the gate](gate.md) were repeated.

## What failed by chance

| test | cause | before | after |
|---|---|---|---|
| That one | A player times TCP when UDP is silent, and another test may listen at that number. A run has about 46 listeners, which makes it one gate in 300 | 10 of 30, with a listener at every third port | 0 of 30. It holds the port for both |
| `an_old_database_calls_no_life_that_has_been_called_before` | By reading, the pool moved to the copy that had just started, between the call and the loss of its rows | 7 of 370 on PostgreSQL, eight at once on three cores | 0 of 370. It waits until the copies know each other |
| `a_player_whose_name_was_never_listed_is_found_in_any_case_and_alphabet` | By reading, the chore listed a newcomer between its row and its first rating, with no name. The count was then never two | Once, on starved cores | It counts those with a name |
| `crowd_takes_the_files` | By reading, PostgreSQL took over 10 s to start, so the balancer dropped its idle connection | 2 of 4, on crowded cores | 0 of 4. It keeps asking meanwhile |

**That the first was CI's failure is likely, and not proved.** The only other way found is a 503, after the database has stalled for 3 s. That prints a warning, and the part of CI's log that was kept has none.

Three more were mended on reading alone. A stopped copy's port is held until its test ends, `a_player_whose_udp_is_shut_times_tcp` holds its UDP port, and `any_copy_frees_the_players_of_a_race_that_too_few_were_told_of` waits for the copies too.

## Every run

Other work ran beside all of them. The gate gives these steps 20 cores, and shares those too.

| passed, of all | on 10 to 20 shared cores | alone on 5 | three or more at once on 5 |
|---|--:|--:|--:|
| The service's tests on SQLite, five of them with only 3,000 ports | 9 of 9 | | 3 of 3 |
| On PostgreSQL, plain and by errands | 13 of 13 | 0 of 1 | 0 of 2 |
| One of those lanes, on the disk | 2 of 2 | | 1 of 1 |
| Both, frozen for up to 0.7 s every 2 s | 0 of 1 | | 1 of 2 |
| `.ci/league-faults` | 2 of 3 | 3 of 3 | 0 of 2 |
| `.ci/stack` | 2 of 2 | 3 of 3 | 0 of 3 |

A run that was moved to five cores halfway is in the last column. One more of `.ci/league-faults` is void, for want of its Python packages.

Besides those above, all that failed was starved, and none of it is mended:

- **A connection to PostgreSQL took over 3 s,** so a request got 503, or a race counted as one with an outage in it. That is worst as the lanes start, with 48 copies at once. One of the 13 runs that passed had such warnings, at a load of 550. A few requests took over 15 s.
- `stopped_league` signs twenty results in the thread that also asks for the calls. It takes 4 s in the gate, passed at 58, and twice never had a call.
- `load_through_outages` once called nobody while the database hung. That was not traced.
- The stack once took 16.7 s after a promotion, where it may take 10. Twice its bots' race stood still for 90 s, which was not traced beyond their logs.
