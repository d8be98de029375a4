# The audit

`skidline check` was written beside the system, with knowledge of how it works. `tools/audit` is a second checker, in Python,
by someone who wrote none of the library. It has its own encoding, libsodium's Ed25519, its own scenarios, and for an eighth
of the races its own launcher and network. It was first written from the documents alone. `roll.py` was written again from
the protocol's description when halts and strikes came, and `budgets.py` follows the source. They show that peers keep those rules, and
not that the rules are right. What is demanded of a race still comes from the promises.

```sh
tools/audit/run [--races 200] [--seed 1] [--deck standard|attacks|crowds|lines|homes|failures|large|players] target/release/skidline
tools/audit/run target/release/skidline --saved FOLDER...      # races that `skidline race` or `sim` has written
```

32 races took 71 s on 8 cores. It exits with 1 on any violation, and keeps the folders of those races. It runs races of the present
version of the protocol, and also reads saved ones of version 6. Of a result of another it says that, and judges nothing. Its `skipped` line counts what a check had before it and could not judge,
such as the frames after a fork, or claims of a term whose admission no file has.

- **Launched races** run under `skidline race`, on scenarios from `draw.py`: every fault and lie, overlapping, at the
  start and at the finish; returns after 9.7 s and 13 s; 4–4 splits; majorities paused or killed; all eight restarted in
  turn; and races that shrink to four.
- **Proxied races** are plain `skidline peer` processes, with a proxy on all 56 links. It queues, delays, loses, reorders,
  duplicates, replays, corrupts and cuts, and equivocates with a seat's real key. `rig.py` sends the signals and swaps
  the disks. Every datagram is kept and decoded, and one peer runs under `strace` where there is one.
- **`--deck attacks`** deals 24 further lies in turn, by one to three liars, about half of them with a restart. None of
  those races is proxied.
- **`--deck crowds`** has two or three seats come back together, to a state of 20 to 90 kB, with 10% or 15% loss or an
  uplink of 400 to 600 kbit/s.
- **`--deck lines`** restarts all eight in turn, one a second; empties four to eight disks at once; takes one seat or two
  away again and again; fills one seat's queue; or makes one seat slow or spiky.
- **`--deck homes`** puts every race behind the proxy. To its usual faults it adds a queue of 300 to 1,000 ms that fills, one way
  or both, a seat that loses in bursts, and one whose datagrams clump.
- **`--deck failures`** has races of two, three, five and eight, half of them proxied: crashes together or one after another, with old and
  empty disks, pauses, one-way cuts, leavers, voters whose votes come late, and disks that are stuck, full or no folder at all.
- **`--deck players`** has what players do, in the same four sizes and half behind the proxy: they quit in a temper, close the lid, share a
  router, have a disk fill up in mid-race, walk out together, leave a race that is held up, and race on poor lines.
- **Every run spoils good records** in 135 ways, at least one for each check, and fails if one goes unnoticed. That
  caught a check of ours that passed when a vote was missing altogether.

## Promises and evidence

The checks are functions in `promises.py` (P), `wire.py` and `voting.py` (W, proxied races only), `finish.py` (both) and `figures.py` (F).

| promise | made in | check | finding |
|---|---|---|---|
| All honest seats have one state in every frame; a repair ends a glitch | promise 1 | P `states_agree` | 4 |
| A certificate has a quorum, the agreed hash, and votes that were really cast on the digest of the cells that counted | promise 1 | P `certificates_agree`, W `certificates_were_voted` | |
| While a quorum is steady, no checkpoint goes uncertified | checking | P `no_checkpoint_is_missing` | |
| A seat that stays divergent is out by the third checkpoint | promise 1 | P `divergent_seats_go`, `divergent_marks_remove` | **2**, 6, 12 |
| No steady seat is removed, no honest one without grounds, and nobody unless the marks say so | promise 1, threat model | P `removals_have_grounds`, `records_follow_from_the_marks` | **1** |
| A seat that is heard is never removed for being slow | the design | P `the_heard_are_kept` | |
| No rollback or guess is deeper than 2 frames, but for the README's two exceptions | promise 2 | P `rollbacks_are_shallow` | |
| A settled frame is final, but for a fork or more liars than the bound allows | protocol | P `settled_frames_are_final` | |
| The delay is 6 frames on a good line, and never over 16 | README | P `good_lines_keep_the_fixed_delay` | **35** |
| Only a suspended or divergent seat gives up settled frames, so a drop costs no snapshot | the design | P `loads_hide_no_rollback` | |
| Settled inputs are the ones that one process pressed and signed | promise 3 | P `settled_inputs_are_the_pressed_ones`, W `settled_inputs_are_the_signed_ones` | 11 |
| Equivocation voids the race with proof, and nobody is framed | promise 3 | P `equivocation_fails_closed` | 13 |
| A void result has the last certified standings | the design | P `standings_are_certified` | |
| Every screen drops the same inputs, and reports each before it settles the frame | promise 3 | P `all_count_the_same_inputs`, `drops_are_reported` | |
| An input is dropped just when every juror signed that it lacked it, and the log records just what the roll decides | protocol | P `replays_prove_the_inputs`, `records_follow_from_the_marks`, by `roll.py` | |
| No steady seat on a good line is suspended or loses an input, even among liars | threat model | P `bystanders_lose_no_input` | **8**, **34** |
| A seat races again within 2 s of its queue draining | the design | P `a_drained_queue_is_soon_forgotten` | **9** |
| All have the same rulings, and none names a frame far ahead | promise 3, formats | P `rulings_agree`, `rulings_name_near_frames`, W `one_ruling_is_decided` | |
| Every precommit has a polka | protocol | W `precommits_follow_polkas` | |
| Nobody precommits, or believes a certificate, while two doubt it, unless 2D have passed | protocol | W `nobody_precommits_over_a_doubt`, `nobody_believes_over_a_doubt` | |
| A voter changes its mind only for a polka, or after D if it has not precommitted | protocol | W `minds_change_only_by_the_rules` | |
| A halt or a strike follows a naming, and all who race on had halted | protocol | W `only_a_naming_halts_or_strikes`, `all_who_race_on_had_halted` | |
| The game has no frame beyond a halt | protocol | W `a_halt_is_kept` | 31 |
| No certificate that was believed is voided by a strike | protocol | W `certificates_stand` | |
| A polite leave costs no result, takes 20 s at most, and ranks behind those who stay | protocol | P `leaving_costs_no_result`, `leavers_are_let_go`, `leavers_rank_behind_those_who_stay` | **30** |
| No disk holds up a race or ends it, and a result that is not saved is named | formats | P `a_bad_disk_is_named`, and every check of a steady seat | |
| Only a certified snapshot is loaded | promise 4 | P `loads_are_certified` | 4 |
| Back within 10 s is readmitted, or sits out a penalty; later is removed and ranked last | promise 4 | P `the_punctual_return`, `the_late_are_refused`, `the_removed_rank_last` | **1**, 10 |
| A seat that is out at the last frame keeps its place only if it was there, and has signed for it | protocol | P `the_absent_keep_no_place`, W `places_are_countersigned`, `only_certified_states_are_countersigned` | |
| The result's charges follow from the blame in the marks | protocol | P `charges_follow_from_the_marks`, by `budgets.py` | |
| A removed seat that is in touch is told | promise 4 | P `the_refused_are_told` | |
| A restarted process signs nothing before its admission, and loads a snapshot before it races or votes | protocol | W `only_admitted_lives_sign`, `restarted_voters_catch_up_first`, P `the_race_is_run_once` | |
| No honest process signs two votes or checkpoints for one place | protocol | W `nobody_signs_twice` | |
| A result, its log and its proof verify from the roster; `verify` refuses spoiled ones | promise 5 | P `results_verify`, `spoil.RESULTS` | |
| There is one start and one result, whatever disks are lost, and each signer had that state | promise 5 | P `the_race_is_run_once`, `there_is_one_result`, `signers_agree`, `ends_are_true` | 3 |
| Restarting all eight in turn ends with a result, and removes nobody | the design | P `restarts_in_turn_cost_nobody_the_race` | |
| The replay, the result and its folder are synced before `end` | formats | W `results_are_saved_before_the_end` | |
| `replay` confirms the result | formats | P `own_tools_accept` | 6 |
| A quorum in touch gets a result; nobody hangs, or gives up early | threat model | P `races_end`, `nobody_gives_up_early` | 3 |
| A player is told when the quorum is lost, the warning stands, and there is a true record of abandonment | protocol | P `those_who_give_up_were_told`, `a_lost_quorum_is_told_and_recorded`, `abandoned_races_leave_true_records` | **36** |
| The last quorum moves no seat from the place that an earlier one recorded | protocol | P `results_verify` | |
| Up to three liars forge no snapshot or result, and no number of them signs in an honest seat's name | threat model | P `loads_are_certified`, `there_is_one_result`, `settled_inputs_are_the_pressed_ones`, on `attacks` | |
| One liar puts the result off by about a window at most (15 s is allowed) | protocol | P `one_liar_delays_a_result_by_one_window` | |
| Liars can't hurry the clock | protocol | P `clocks_are_not_dragged_on` | **29** |
| Honest datagrams have at most 548 bytes, parse, and have good tags and rising stamps | protocol | W `datagrams_are_well_formed` | |
| A short header goes only to a peer that has heard that life, and a sequel is its sender's own | protocol | W `short_headers_follow_a_long_one`, `datagrams_are_well_formed` | |
| No bad signature is passed on | protocol | W `only_good_signatures_are_sent` | |
| No seed or link key is in any output; key files are private | formats | W `secrets_stay_secret` | |
| Traces are in order, and a race lasts its `seconds` | formats | P `traces_are_in_order`, `races_last_their_time` | |
| The summary's figures follow from the traces, and uploads aren't understated | formats | F `summary_is_true`, W `uploads_are_not_understated` | |
| A league loses no roster or result that it confirmed, and counts none twice | league | `tools/league/lost_answers.py` | |

A bystander's lost input is excused only if its process was woken over a frame late, and signed that input late too.

**Not checked here:** that a dropped input *plays* as the last one that counted, since a trace has `null` there and the audit
has no physics (equal hashes show that all screens play it alike, and `tests/faults/dropped_inputs.rs` runs the game again to check it); bounds on memory and work
(`fuzz/` has those); the game's own ranking and who had crossed the line (left to `skidline replay`); the bounds on stall,
freeze and lag, with a liar or without, since a busy machine moves those too; the bystander figures; the lock on a polka that a peer did not
precommit, the search for forks and the shares of the uplink, except by their outcome; that lines settled by a decision which was never recorded agree between seats;
`rejoin_ms` in races with several faults; races with another `[config]`; displays; hitches and hung games, but in the simulator;
floods on a limited downlink; new addresses behind the proxy; a power loss (only the order of the syncs); a second start when
clocks are set back; the NAT transport and the C
interface; that a void names its cheater when a forked verdict leaves seats stuck (only unit tests try that); how far a cheater sees
ahead; and what a datagram without its tag costs. The proxy tells one lie. The others are the project's own liars.

## Runs since the roll

Each ran as processes, 20 races at once on 8 cores of a busy machine, unless it says that it was simulated.

| seed, deck | races (proxied) | code | violations |
|---|---|---|---|
| 1, standard | 32 (4) | `0c0557a` | none |
| 5101, lines | 56 (7) | `0c0557a` | 8 races: findings 10 and 11 |
| 5102, standard | 128 (16) | `0c0557a` | 5 races, wrongly: finding 14 |
| 5103, attacks | 48 | `0c0557a` | none |
| 5104, crowds | 24 (3) | `0c0557a` | none |
| 1, lines, and 2, standard, simulated | 412 | `0c0557a` | findings 8, 10, 11, 12 and 14 |
| 5102, standard | 128 (16) | `3dde6ba` | none |
| 5101, lines | 56 (7) | `3dde6ba` | 2 races: findings 9 and 11 |
| 1, lines, 3, attacks, and 4, crowds, simulated | 252 | `3dde6ba` | 3 races: findings 11 and 13 |
| 6, standard, and 7, lines, simulated | 823 | `4ceef1b` | 1 race, wrongly: finding 12 |
| 5105, standard | 160 (20) | `4ceef1b` | 1 race: finding 15 |
| 5106, lines, 5107, attacks, and 5108, crowds | 128 (10) | `4ceef1b` | none |
| 1 and 5105, standard, and 5109, lines | 220 (27) | `f105e03` | none |
| 1 and 5111, standard, and 5110, lines | 152 (19) | `3f73980` | none |

No run had two results, a second start, two states, or a seat removed while it was heard. A race in which four or more
disks are emptied at once ends with no result.

## Findings since the roll

8. **Bystanders lost inputs with no liar**, just after two seats died together (115 of 200 seeds) and while two came back
   (34 of 60). Since `4ceef1b` neither scenario does so in 100 seeds.
9. **A full uplink can bench its owner for 16 s.** With a 12 s upload through a queue of 300 ms, the seat is readmitted while the
   queue is still full, is charged each time, and earns the second penalty. It was still out 2 s after the draining in 19 of 80
   seeds at `4ceef1b`, and is in 1 of 80 at `3f73980`.
10. **An honest seat that drops out four times can sit out 16 s**, since each dropout is charged to its budget. The design asks
    for that. `the_punctual_return` used to demand a readmission within 10 s. It now also takes half of the racing seats
    vouching within that time, if the marks have earned it a penalty that is still running.
11. **Both checkers took the newest process's press for a frame.** A new process may sign frames again, in a term that does not
    count yet. The audit now demands that one process's presses explain all of a stint.
12. **Divergence is judged by the marks, and a liar's marks may be true.** `accuse` copies the others' state, and a `no_votes`
    liar that is paused signs a true mark. The audit no longer takes those for divergent, and demands a removal from the marks
    themselves instead. `skidline check` still flags the second.
13. **`private_chains` sometimes signs two values for a frame**, which that lie is not meant to do. The race is rightly void.
14. **Three of the audit's checks misread the traces.** A process that wakes after its removal may sign frames that were dropped
    before its suspension; a pause ends when its process is killed; and a seat that is out only in the countdown has no rejoin.
15. **A seat that woke 13 s after a cut prevoted for it, though it had sealed more.** A voter may follow a polka without weighing
    it, and that is the likely cause, but the datagrams were not kept. The check now holds only a polka's first quorum to its seals.

## A second reading of the tests, from `503df00` to `3f73980`

| change | as strict? |
|---|---|
| `split` also begins where seats differ on whether a liar's input counted | **No.** Any liar will do, even one that can't fork. In a race with `bad_result`, one line of a seat with a `clock` fault that left the liar out made `check` pass a steady seat's wrong hash 100 frames later. Mended by `3f73980`, where only lies that can fork count, and that record fails |
| Straying is judged against the seats that stayed | Yes: those are held to the rulings and to each other, and a stray must have dropped out |
| An unfinished race need not report rulings after its last certificate, or in its last 2 s | Yes: `same_drops` still compares who counted there |
| `restarts_wait` counts from the readmission | Yes: a returning seat now signs first, and a `load` is demanded before that |
| An input may be the press of any of the seat's processes | Nearly: all seats must agree on it, but one stint could mix two processes. The audit has the exact rule |
| A readmission is owed only within reach of a majority | **No.** Nothing is owed on `beyond` or to the far seat of `loner`, though all 48 such returns that we tried succeeded. The old rule owed it after a penalty |
| No readmission is owed to a seat that was charged over 30 refreshes | **No.** That earns a penalty of 2 s, and the check excuses a wait of any length |
| A seat whose input was dropped in the last frame may stray or load there | Yes: it is narrow, and a steady seat on a good line still may lose no input |
| A divergent seat must go only while the sound seats are a quorum | Yes: otherwise nobody can tell who is wrong |
| `rerun` takes the first lives out of the roster | Yes: with them there is no second run to attack, and the assertions are the same |
| Five lies and their tests are gone | Yes for `false_farewell`, `false_promise` and `false_news`, whose messages are gone. `whisper`, `withhold` and `churn` stand in for `squat` and `filibuster` under the same assertions |
| A replayed script must get 7 parts out, not 14 | Yes: it only guards against an empty script |
| Tests use the narrowed `Config` | Yes, at both ends of the new ranges. But the fuzzer's race now has two checkpoints, not three, so it never reaches a removal for divergence; one scripted test does |
| Repeats, relays and standby are tested by comparison | **Looser**, and hides no broken promise. The 70 ms and 65 ms thresholds and the exact patterns are no longer pinned |
| `links_beyond_the_end_of_a_term_are_no_sign_of_life` is gone | Yes: a suspended seat now signs on, and being heard is meant to keep its place |
| The model's restarted seat first catches up with a quorum | **It assumes more than the code does.** `has_caught_up` also gives way after 2 s of standstill, which the model never tries |

## A third reading, after the last fixes

Again by someone who wrote none of the library, and none of the audit until then. The audit now works out budgets and penalties from
the marks, and remembers across a readmission that a seat differed. All races ran as processes.

| seed, deck | races (proxied) | code | violations |
|---|---|---|---|
| 1 and 6201, standard, 6202, lines, and 6204, crowds | 112 (14) | `c76921c` | none |
| 6203, attacks | 24 | `c76921c` | 1 race: finding 16 |
| 1 and 6207, standard, 6203, attacks, and 6206, crowds | 92 (8) | `ba73f0b` | none |
| 6205, lines | 24 (3) | `ba73f0b` | 2 races: findings 20 and 21 |

No race had two results or two states, or removed a seat without grounds. Findings 17, 18, 20 and 21 are open at `ba73f0b`.

16. **The liar behind finding 13 really did equivocate**, and `false_term` shares its fault: it used one chain for several runs, so a
    later run's links extended an earlier one. That scenario was rightly void in 15 of 40 simulated races, and with a chain for each
    run in none of 100.
17. **One liar got two steady seats suspended**, at `ba73f0b`: `nothing_from_another_race_of_the_same_players_counts` fails. A seat is
    killed, and the liar, whose signatures are bad, is condemned with it. The seals of its stream range from 146 to 176, and the cut
    takes over 2 s. The two seats that held 146 are then complained of and cut. Nobody is removed and there is one result.
    Mended since: every peer now fetches a condemned stream, and the test passes unchanged.
18. **`a_lag_switch_is_suspended_for_longer_each_time` fails** at `ba73f0b`. The liar is out from frame 621 for good, so the second
    and third spells that the test wants never come. The test now allows that, since a seat that has cost the others must keep time
    for up to 80 beats to come back.
19. **The mutant `unbacked_seal` no longer applied** after `c76921c`, and its test failed. It applies again, and is caught.
20. **A full uplink with a queue of 1 s keeps its owner out for just over 2 s after the draining**: until frame 1,027, where 1,020
    is owed. It has been charged 15, and serves no penalty. The scenario, `launched-18` of that run, fails in 60 of 60 simulated races.
21. **A steady seat was suspended with no liar**, and lost 94 inputs, while another was killed every 1.5 s, with 5% loss across the
    world (`proxied-2`). No process was woken over 11 ms late. 60 simulated races of that scenario don't show it.
22. **A long upload can earn the 16 s penalty**, at `6cda581`, in 1 of 48 more real races. The seat is readmitted twice while its queue
    is full, and is still out at the finish. It failed in 11 of 20 simulated races. `queues.md` says how 20 and 22 were mended.

| change | as strict? |
|---|---|
| `dropped_last` | **No.** A seat's own `drop` line excused it. A steady seat with 49 wrong hashes and wrong inputs of another seat passed `check`, if it dropped its own last input. Now most of the others must have dropped it, and a test holds that |
| `restarts_wait` skips the frames that a forerunner signed | Right, since those may be the forerunner's. But `check` can't tell whose press counted there. The audit can |
| `has_spent_its_budget`, from 30 to 38 | Stricter, but **still loose**: the total leaves out what is forgiven or excused, so it proves no penalty, and it excuses a wait of any length |
| The audit's `the_punctual_return` | **No**, for the same reason. Now the penalty must follow from the marks, and still be running a second before the finish |
| The audit holds only a polka's first quorum to its seals | Yes: later votes may follow the polka, and the first quorum can't have. Finding 15's cause is still only inferred |
| A straggler may count a seat whose readmission it has not yet reported | Yes: only where the rulings do count that seat |
| Memory with no flood, from 640 to 1,024 KiB | **A raised limit.** Four sessions use 943 KiB, where they used 554. It hides no growth: the second half takes 1 KiB more |
| Memory under knocks, from 128 to 256 KiB over that | **A limit raised after it failed**, at 213 KiB. The second half takes 25 KiB more, and the test of growth is unchanged. Terms come ever more slowly and end at 256, so it is bounded, but that bound was never measured |
| `ambush-world` may stall 15%, not 3% | **No: a promise is missed**, and [budgets](budgets.md) says so. 20 seeds stall 12.3%, at worst 13.3%. The other bounds are as they were |
| Seals are waited out after 2 s; the model's `passed` | Yes: they follow the new rule, and both times are pinned. No unit test covers complaining of a missing seal, overdue records, or `differed` across a readmission |
| A dying seat's last counted input is bounded, not its suspension | Yes: the same bounds, and the frames between must be the dropped ones |
| A restarted process may speak after its admission and its load | Yes: that is the new rule, and the admission is timed on the wire |
| Five seats start if the roster names their lives | Yes: the old assertion stays for other rosters, and four never start |
| The slow laptop must jump to snapshots only at 40 ms a step | **A changed workload.** The original race keeps every other assertion, and jumping is a means, not a promise |
| A lag switch's spells are 2 to 16 s, then more | Stricter on the lengths, though it overlooks a short spell before a penalty. See finding 18 |
| A script's speaker is not steady | Yes: it is the liar, and the test already let it be suspended |
| Double votes never void a race; a forged result is held to a re-run of the game; no bystander's input is dropped | Stricter |
| `false_term` and `junk_links` get their second term by a kill of one seat | Nearly: in a gang of three, only one now has a second term |

## Runs of the first design

| seed | races (proxied) | code | violations |
|---|---|---|---|
| 1 | 200 (25) | before the fixes | 3 races, all from the two gaps of finding 4 |
| 2 | 400 (50) | before | none |
| 3 | 500 (62) | before; from here on with rolling restarts, shrinking races and mixed lies | none |
| 1 | 200 (25) | before | 1 race: finding 1 |
| 1 | 200 (25) | `8f0ca2b` | none, in 1.17 million `settle` lines, 1.55 million datagrams and 1,399 results |
| 4 | 200 (25) | `8f0ca2b` | 1 race, wrongly: an `accuse` liar really had signed two seals for one height, and the check allowed only other liars to be named. It now allows that one with a proof of stances, and passes the same record |
| 1 | 200 (25) | `a3ccf2d` | none |
| 3101 | 200 (25) | `b11e2ce` | none, by the checks as they were before `voting.py` |
| 3102, attacks | 100 | `b11e2ce` | 22 races, wrongly: finding 6. The mended checks pass the same records |
| 3103, crowds | 64 (8) | `b11e2ce` | 2 races: finding 5 |
| 3104 | 200 (25) | `b11e2ce` | none |
| 3105, attacks | 200 | `b11e2ce` | none |
| 3106, crowds | 100 (12) | `b11e2ce` | none |
| 1 | 32 (4) | `b11e2ce`, and again on `593ef41` | none |
| 3107 | 200 (25) | `593ef41` | none, in 1.21 million `settle` lines, 1.73 million datagrams and 1,412 results |
| 3108, attacks | 150 | `593ef41` | none; every one of the 25 lies was told in at least 4 races |
| 3109, crowds | 64 (8) | `593ef41` | none |

In the 228 crowded races nobody was removed, and all 583 suspensions ended in a readmission. Of the 404 rejoins that
were timed, 350 took under 4 s and the slowest under 10 s.

## Findings in the first design

1. **An honest seat was removed as divergent.** On a slow link, it was cut just before two checkpoints running. Each
   time it had settled its own inputs and voted before it heard of the ruling, and the two votes convicted it.
   `skidline check` passed that race. A vote on other inputs now counts only if the seat raced on to the next checkpoint,
   and `check` knows the case (`6f96819`). The simulator showed it in 1 race of 600 before, and none of 3,000 after. Kept
   as `found/cut-before-two-checkpoints.toml` and a test of `convicts`.
2. **One liar could put off its removal.** A seat that has just sealed is excused from voting, so one that never voted
   and kept accusing was excused until its third checkpoint had been signed. `skidline search` met this once in 1,500
   races while we tried a change to `check`; that scenario then broke promise 1 in 374 of 600 seeds. Peers now hold that
   frame back, excuse or not (`8f0ca2b`): none of 600. It costs time: the median freeze in that attack rose from 108 to
   150 ms. Kept as `found/sealing-to-put-off-a-removal.toml`.

   That was not enough against three liars (`seats = [3, 5, 6]` in that file, and `at_s = 0.3` for `at_start`): 282 of
   300 races broke the deadline before it, and 2 of 300 after, when motions to remove kept failing and the rest raced on.
   With `5c12447` and `1662121` too, none of 600 does. The worst freeze in those is 3.3 s.
3. **The threat model promised too much.** When all eight restart with disks from before the start, the race is run
   again, as it is with empty ones. Four that restart at once get no result even with their disks. Three that never vote
   can stop the start. None of these has a cure without trusting a disk or a server, so it now says so.
4. **The formats left two things out.** A glitch strikes the next frame simulated, which for a stalled seat is after its
   rejoin. The `signers` of a `load` of frame −1 are those of the start.

5. **The protocol called every vote for a readmission a promise.** Seats that had already signed the frame still
   precommitted once they saw a polka, and one such precommit is in a result's log. The rule for precommits demands it, and
   the first polka's promises held the race back, so the words were wrong and are mended. So was "the last ruling" for
   `news`, which is the last that the signer knows. The checks now demand that a vote with no polka behind it comes before
   the frame, that no voter passes the frame afterwards, and that some active seat's runs carry the news. Datagrams aren't
   kept on disk, so those two races could not be judged again.
6. **The audit trusted liars' own files.** Seven of the attacks send other inputs than the liar's game plays. Its trace
   then looks divergent while it copies the true votes, and its replay holds a second set of signed inputs, for which
   `skidline replay` rightly rejects the folder. For those lies only, the liar's state is no longer judged, and only honest
   seats' replays are given. The formats also hadn't said that `settle` shows the lowest bit of a signed value.
7. **`link_fork` with `at_start` may never fork.** It reports attempts, but in the race that we read it sent only zeros, and
   no honest seat held two inputs. That scenario finishes in 40 of 40 simulated races. No promise is broken, but such a race
   tests less than it seems to. The fork fell in the countdown, which nobody settles. It now waits for the race.

`db97132` changed the audit's `log.py` along with the library: a removal that names a frame before the seat's term begins
counts from that term's first. It is what wire.md says, and still an exact comparison. In 100 simulated races of
`found/removed-before-its-return.toml` 8 had such a removal, in 2 it decided the order, and the audit agreed with all.

Otherwise the protocol's description was enough: the encoding, link keys, log, proofs and replays worked as first written.

## A second reading of the first design's changes to `check`

| commit | change | as strict? |
|---|---|---|
| `39508e4` | A restart that only reads its result needn't repeat the rulings | Yes: an earlier process must have reported them all |
| `336b5fe` | No removal is demanded for a `quit` that found no process | Yes: the demand was wrong |
| `b667338` | Nor for any `quit` with a restart in the next 12 s | **No**: it excused a seat that had left properly. Mended in `1d6849c` |
| `b667338` | The time allowed for a return runs from the fault, not from an earlier suspension | Yes: the allowance is the fault's length, and a removal is still flagged |
| `6381bac` | A result is owed to any quorum that gave up in touch | Stricter |
| `e942c5f` | No progress is demanded with over 20 ms of scheduling delay | Yes: the key is new, and 0 by default |
| `290c0e7` | No removal is demanded if the lobby waited the absence out | Yes: only if it ended within 10 s of the first frame |
| `10727b8`, `2110beb` | A killed process is no survivor | **No**: it excused one killed after it had given up. Mended in `1d6849c` |
| `5c12447` | A sound seat may repair where half of the seats diverge | **No**: it excused any repair in such a race, even before they diverged. Now only if half shared another state at its latest checkpoint |
| `59e3ce0` | A watcher, or a seat that drops out at the end, may leave lines that don't stand | **No**: it excused any wrong inputs, and any fault however long ago. Now only a cut not yet heard of, and only a fault that holds a seat up and can reach the last second |
| `36f488d` | A made-up race that can't start signs no inputs | Yes: the same assertion, on a possible trace |
| `2e79483` | Two seats that both came back on new addresses are not in touch | Narrow, but it excuses a real limit, which the threat model now states |
| `12ac1ca` | No second return is owed to a seat that came back from its fault | **No**: it counted from the fault's end. Now the seat must also have raced for a checkpoint (`d133c6b`) |

The other parts of the audit are in [attacks](attacks.md), [mutants](mutants.md), [fuzzing](fuzzing.md) and the
[fault search](fault-search.md).

After the last change to the library, at `1e29194`, the audit ran again as processes: 200 races of the standard deck (seed 4101),
100 of `attacks` (4102) and 64 of `crowds` (4103). Every promise held.

## A second reading of the changes to `check` since the roll

From `2f21d11` to `4772947`. Each **No** is a spoiled trace that passed, and is now a test in `check/tests.rs`.

| change | as strict? |
|---|---|
| A stray's suspension may come 3 s later, not 2, and a load or its end must follow in 3 s | The 3 s are right. But **no**: a seat that was readmitted could keep a wrong state up to the finish. Its lines stand again once it is told that it is back |
| In a race that breaks off, the others' drops stand for a suspension, and allow a load | **No**: one late input excused its owner for counting it, and for 3 s of other states. Now only drops that never stop do |
| A certificate proves no quorum if the steady seats are too few | **No**: after a pause of 0.1 s in three seats, all could leave a seat out for 35 s with no ruling. Seats that were only held up, for the window at most, now count |
| A seat that was out within the last interval may load | **No**: it could go back over frames that stood. Now it may only go forward |
| Lines past the last frame need no rulings | Yes: the seats must still agree on them |
| The survivors' quorum is of the members that they knew of | Yes: they can't act on a removal that never reached them |
| A quit counts from when a paused process wakes | Yes: the demand was wrong |
| A flood holds up a victim whose downlink is limited | Yes: only in the last 60 frames. Any limit counts, however high |
| Jitter that is held for longer than an input can wait counts whole | Yes: on such a link the input really is late |
| A hitch counts as a pause, and a long one may end `left`; the guards for displays | Yes: the keys are new |
| A played race is held to safety only | Yes: the command is new, and the report says so |
| Two seats that both moved have no excuse; datagrams are at most 548 bytes; no traces is a bad file | Stricter |
| The audit takes a quorum's `expired` marks as a reason for a removal, and follows the new budget | It follows the protocol. On that path it takes the marks' word for the time, and `check` holds the 10 s |
| The memory test signs 14 marks, not 15; the restarted duel's line may give a reason; renamed types | Yes: the same assertions |

From `66fdaab` to `f5b0e2b`, and `3cecdcc` before them.

| change | as strict? |
|---|---|
| The window of a hung game opens when its node leaves | Yes: the node is heard until then, so the old demand was wrong. But such a game no longer counts as a departure, so a race that shrinks by hung games is owed no result |
| A hung game that was restarted is owed no removal | **No**: any restart excused it, however long before. Now only one from 5 s before the hitch on, and a test holds that. Such a seat may still be kept for ever, where a window from its last restart would do |
| A hitch of a window or more is no mere hindrance | Right with two threads. **No** with one: that is a pause, and four to eight seats that hitch for 11 or 20 s all finish. Their result is owed again, with a test |
| A straggler may stray in the last 3 s, not 1 s | Yes: it is the bound of every other stray, the test pins both sides of it, and a ruling that it was told of still binds it |
| A seat whose downlink a flood fills is not "heard throughout" | **Looser than its reason.** It gives up only after 30 s, but a flood of any length now excuses its being timed out |
| A flood on one limited downlink makes every seat a straggler | **Looser than its reason.** One victim is enough, and any limit, however high. In the last 3 s a steady seat on a good line may then count a cut seat's inputs and load a snapshot. If that happens, it is an exception to promise 2 that the README does not list |
| The audit lets a blank mark count as not hearing | **No**: blank marks could make up the whole window. As in the protocol, they now keep a window open and add nothing to it |
| The audit's first penalty is 90 frames, and a spoiled figure moves by 0.01 more | Yes: the first follows the protocol, and 2% of 0 spoiled nothing |
| `smooth` races on displays, 100 times and not 1,000 | **A changed workload.** Most limits on stall are lower, and eight rows are new. But its p99 now rests on the worst race or two, and nothing gates a game with no display. Three limits rose: `metro`'s p99 stall from 0.03 to 0.06%, `dropout`'s rejoin from 1.5 to 1.7 s, and `beyond`'s lag from 8 to 9.1 frames |
| Drawn wireless networks may stall 7.0% at p99, not 4.8%, and `beyond` may lag 10.1 frames at worst, not 9.1 | **Limits raised when they failed**, at 5.42% and 10 frames on `ade5d96`. Neither is a promise, and `beyond`'s median is now held to 9.1. The wireless row also waives the guard on lag, so its stall is no figure in the sense of the formats |

## A fourth audit, with deep queues behind the proxy

By someone who wrote none of the library. All races ran as processes, on a machine that was busy with other work. In the
"late" runs the peers shared four cores with 80 or 112 busy loops, under `chrt --batch`, and the proxy had other cores.

| seed, deck | races (proxied) | code | flagged |
|---|---|---|---|
| 8301, standard | 64 (8) | `ade5d96` | 1, wrongly: finding 23 |
| 8302, a first draft of `homes` | 12 (12) | `ade5d96` | none |
| 8303, lines | 48 (6) | `ade5d96` | 1, by `skidline check` only: finding 24 |
| 8304, attacks | 48 | `ade5d96` | none |
| 8305, homes | 208 (208) | `d45707e` | 5, wrongly: finding 23. 1: finding 25 |
| 8306, standard, and 8310, crowds | 120 (15) | `d45707e` | none |
| 8307, standard, with the busy loops on the proxy's cores | stopped | `d45707e` | 1 had no result. The peers were woken on time and the proxy was starved, so we moved it |
| 8308, homes, late | 18 (18) | `d45707e` | 1, wrongly: finding 23 |
| 8311, homes | 208 (208) | `31294b8` | 1: finding 25 |
| 8312, standard | 64 (8) | `31294b8` | 1: finding 25 |
| 8313, attacks, and 8314, lines | 80 (4) | `31294b8` | none |
| 8315, homes, late | 20 (20) | `31294b8` | none |

No race of the 890 had two results or two states, loaded an uncertified snapshot, or removed a seat without grounds. In 21 of the
38 late races some peer's p99 of waking was 25 ms or more. The tightened `check` also passed 1,500 searched races (seed 8309, `d45707e`).

23. **Four of the audit's checks misread the documents**, and are mended. `skidline race` also stops a process that starts during a
    pause. An `input` line's time may be before the last one's. A seat that quits on waking stays unheard. And an undone
    checkpoint vote can have the right state, if the dropped input was the same as the last. The mended checks pass the kept
    records of the first three. The last needs datagrams, which are not kept.
24. **`skidline check` had no excuse for a process that the machine held up.** One was woken 65 ms late, signed four inputs late, and
    rightly lost them. A busy machine failed real races that way. It now excuses what follows such a hold by up to 12 frames.
    Asking that the latest wake-up be as long as the hold failed 7 races of 50 at a load of 85: a process is held within a tick, too.
25. **Steady seats lost inputs in three proxied races, and this is not settled.** In `proxied-139` of 8305, every link was late through
    the countdown, and all eight seats were suspended in turn. In `proxied-43` of 8311 a seat lost three inputs. In `proxied-7` of 8312 the
    farthest seat was suspended twice and was still out at the finish. The likely cause is the proxy, which delays every link when
    it is kept waiting: for up to 63 and 158 ms in the last two, and it now reports that. The scenarios pass 40, 100 and 100 simulated
    races, and the last two pass 24 each under `skidline race`. The checks are unchanged.

## A fifth audit, and a reading of the round's last changes

By someone who wrote none of the library. All races ran as processes. The library changed three times meanwhile. In the "late" runs
the peers shared four cores with about 100 busy loops.

| seed, deck | races (proxied) | code | flagged |
|---|---|---|---|
| 9401, standard, 9402, attacks, 9403, homes, 9404, lines, and 9405, crowds | 216 (56) | `9bdb3a3` | none |
| 9411, homes, and 9412, standard, which were meant to be late and were not | 18 (9) | `ddc5dd1` | 1, wrongly: finding 26 |
| 9413, standard, 9414, homes, 9415, attacks, 9416, lines, and 9417, crowds | 208 (48) | `ddc5dd1` | none |
| 9421, homes, and 9422, standard, late | 20 (11) | `ddc5dd1` | none |
| 9441, standard | 96 (12) | `7fe2cf1` | 1: finding 28 |
| 9442, attacks | 48 | `7fe2cf1` | 1, wrongly: finding 27 |
| 9443, lines, and 9444, homes | 40 (19) | `7fe2cf1` | none |
| 9445, homes, and 9446, standard, late | 18 (9) | `7fe2cf1` | none |
| 9461, standard | 80 (10) | `8385711` | none |

No race of the 744 had two results, loaded an uncertified snapshot, or removed a seat without grounds. In 36 of the 38 late races
some peer's p99 of waking was 25 ms or more.

26. **The audit misjudged when a glitch strikes.** It struck a guessed frame of a deaf seat, which loaded a snapshot before settling
    that frame, so it struck again. The seat repaired itself. The mended check passes that record, and fails it with one later hash spoiled.
    Someone else has read the change: it moves only the earliest moment of the glitch, and a wrong state after the repair still fails.
27. **`false_term` can really equivocate.** After a cut, its decoys for the earlier term fell on frames that it had signed beyond that
    cut. The proof holds and the race is rightly void, but the audit calls the liar framed. Neither the liar nor the check is changed.
28. **A steady seat was cut with no liar, and this is not settled.** In `proxied-2` it reloaded and lost its last 36 inputs. It was woken
    on time and signed on time, but the proxy was held up for 275 ms on an overloaded machine, and every seat stalled. That is
    the likely cause, as in finding 25. The scenario passes 60 simulated races, and the check is unchanged.

The threat model promises less than the design aimed at. It keeps an honest seat from being suspended against one liar, not three,
and a liar that is late for four or fewer seats is not charged. The audit still lets no steady seat on a good line lose an input.

| change | as strict? |
|---|---|
| `757617c`: a peer that was woken over 20 ms late is owed no progress | **No.** It also excused removing a steady seat, keeping a divergent one, and finishing despite an equivocation. Now only what is owed by a certain time lapses, and a test holds that |
| `10c4629`: a flood that deafens four seats excuses a removal | **No.** A flood of any length did. Now it must last a window, and so must one that excuses timing out its victim |
| `f3cdb8c`: a divergent liar that a void names need not be removed | **No.** Its inputs could go on counting. Now only the record of the removal is excused |
| `4b797b8`: the test of charges has bursts of 8 frames, not 7 | **No.** It hid a liar that went uncharged. Since `7481671` bursts of 7 are charged in 20 of 20 races, and the test demands both |
| `678c63c`, `1d83db7`, `7911957`: a hold by the machine excuses a lost input | **Looser than its reason.** One late wake-up anywhere makes every gap between inputs a hold. The exact rule fails sound races (finding 24), so it stays. Simulated races have no such excuse |
| `ddc5dd1`: a seat on a poor line may reload in the last second | It excuses a needless reload, which a player may see. It excuses no wrong frame, and a test now holds that |
| `b9ec020`: so may a process that was held | **Looser than its reason**, and made for a failure whose traces were lost. The wait for the result counts as a hold, so one late wake-up is enough. It excuses no wrong frame either, and stays |
| The rest of `afdc288`, `6d051e0`, `2b16bb5`, `f99169d` and `87aa683` | Yes. Hitches, sleepers and returns in which no input counts are stricter. The new excuses for overlapping hitches, removals that are dated back and cuts at the finish are narrow |
| `f1d499b`, `e4871c6`: a race that nobody comes to, and a new port on Windows | Yes: the first needs every seat absent, and on Linux a seat that may restart keeps its socket |
| `2f98e1f`, `7481671`, `eb8f0b4`, and the digest in `f3cdb8c`: unit tests follow new rules | Yes: each pins both sides of its rule |
| `29b6e6b`: the limits of `smooth` | Those that were raised on failing are back. `dropout`'s rejoin, at 1.65 s, and `beyond`'s lag, at 9.1, are still above the first 1.5 s and 8 |

The tightened `check` passed CI's 600 searched races, and 180 of its drawn scenarios as processes (seeds 2, 9431, 9432 and 9451 to 9453).
In the last 108 of those, 680 of 705 peers were woken over 20 ms late at the 99th percentile.

## A sixth audit, of halts and strikes (5 January 2027)

By someone who had written none of the library, and who then mended findings 29 and 30. The encoding, the binding of votes and all of `roll.py` were
written from [the protocol](../docs/protocol.md) alone, and passed at the first run. The description lacked one thing: which step a strike's decisions
belong to. The roll used to take suspensions and removals from the log. It now works out every decision, and holds the records to those.

The proxy sees a message after it is signed and before anyone has it. So a wait is measured from the earliest moment at which it can have begun
to the latest at which it can have ended. A busy machine only lengthens that, and these checks need no excuse for one. The `doubted` races
make peers really wait: 77 precommits and certificates were surely doubted, and each had waited its 2D.

All races ran as processes, at a load of 70 to 160 on 32 cores, unless they say otherwise. In the "held" runs all peers shared one core.

| seed, deck | races (proxied) | code | flagged |
|---|---|---|---|
| 1, standard | 32 (4), three times | `16fa114`, `c87afa0`, `87208e3` | none |
| 1, failures | 64 (32) | `38c4056` | 1: finding 30 |
| 7, failures, simulated | 264 | `38c4056` | 3: findings 29 and 30 |
| 1000, failures, simulated | 352 | `af4a08d` | none |
| 2 and 3, failures | 132 (66) | `af4a08d` | 1: finding 31 |
| 5, failures, 7, lines, 8, homes, and 9, attacks | 134 (57) | `c87afa0` | none |
| 6, failures, with the proxies on the peers' one core | stopped | `c87afa0` | 10: findings 32 and 33 |
| 11, failures, held | 26 (13) | `87208e3` | none |
| 1, standard, and 12, failures | 71 (24) | `7239307` | none |

No race had two results or two standing states, or loaded an uncertified snapshot.

29. **Clocks ran away when every racing seat had an extra delay.** Frames were then decided ahead of every clock, and a clock took a decided frame for
    the others' time. Two seats raced at 120 frames a second, so a third was removed after 7 s away, in 40 of 40 seeds. The floor now leaves out the extra delay.
30. **The last seat to stay could be left with no result.** The leavers voted to record their own removal and went, before they had signed their verdicts on an input
    that it had taken on trust. That was 33 of 40 seeds when seven left. A voter on such a record must now be sure of its frame.
31. **Among three, a crash can put a steady seat out for a second, and this is open.** The seat is firm, the living juror lacked one of its inputs, and the
    dead one never says. It races 24 frames alone, halts earlier after 3Δ, and is then struck. With round trips of 100 to 140 ms and 5% loss, a steady
    seat is put out or loses an input in 5 of 300 simulated races, and in none before these changes. It costs time, and no right answer.
32. **A proxy that was kept waiting fell behind by 1 to 14 s**, by the datagrams' own stamps, since it read one datagram of a link in each turn. Races
    then stalled or lost seats. It now reads up to 16. That may have had a part in findings 25 and 28. A race that fails now keeps its datagrams.
33. **Two checks misread a strike.** A struck seat that had played its own input as dropped writes the same `inputs` as those who leave it out, with another hash. Such a
    line is now taken as undone, so it must be a seat's that was put out. And no strike in the countdown voids the starting state.

A seat can also lose an input when the machine holds up all peers at once, and `bystanders_lose_no_input` flags that, since it goes by how late the seat was
against the others. It did so in one held race of a run that is not in the table, and the check is unchanged.

| replaced check | why |
|---|---|
| `removals_follow_from_the_marks` | `records_follow_from_the_marks` demands every decision exactly, and not only grounds for a removal |
| `only_condemned_streams_are_sealed_or_cut`, `no_voter_cuts_below_its_seal`, and one seal for a stream | Seals and cuts are gone. The three checks of halts stand in their place |
| `one_ruling_is_decided` | The result's log may go beyond the wire's only once one member is left, which has nobody to send its votes to |

## A seventh audit, of what players do (5 January 2027)

By someone who wrote none of the library, and changed none of it. All races ran as processes, at a load of 20 to 190 on 32 cores. They ran on six
builds, and the first two runs had the audit before its new checks. In the "held" run all peers shared one core. In the others no steady peer was held for 100 ms.

| seed, deck | races (proxied) | code | flagged |
|---|---|---|---|
| 7101, standard | 40 (5) | a build from just before `bb7f2f9` | 1, wrongly: finding 38 |
| 7102, players | 64 (32) | the same | 3: findings 34, 37 and 38 |
| 7103, failures | 52 (26) | the same | 1: finding 35 |
| 7104, players | 104 (52) | `bb7f2f9` | 11: one for finding 34, six for 37, and four wrongly, for 38 |
| 7105, attacks, and 1, standard | 56 (4) | `bb7f2f9` | 1: finding 37 |
| 7106, players, held | 28 (14) | `bb7f2f9` | 4: one for finding 34, two for 37, and one wrongly, for 38 |
| 7107, players, 7108, homes, 7109, lines, and 1, standard | 148 (59) | `1543b10` | 1: finding 35 |
| 7110, failures, and 1, standard | 71 (24) | `2be62b0` | 1: finding 35 |
| 7111, players, 7112, standard, 7113, failures, and 7114, attacks | 162 (54) | `bb89af8` | 1: finding 36 |
| 7115, players, and 7116, failures | 87 (44) | `091827d` | 4: findings 34, 35 and 39 |

No race of the 812 had two results or two standing states, loaded an uncertified snapshot, removed a seat without grounds, or recorded a
decision that the marks don't give. Of the 388 from `players`, about a quarter each were among two, three, five and eight.

34. **Among three, one poor line can cost a seat on a good line an input, and this is open.** A juror in a spike says that it lacked the input, so one
    ordinary loss on the other link drops it. With 5% loss, 30 ms of jitter, and one seat that has `spike_every_s = 1`, `spike_ms = 90` and `clump_ms = 25`, `skidline check` fails
    14 of 100 simulated races of 24 s at `bb7f2f9`. With two such seats and no jitter it fails 10 of 60. It fails none of 60 among four or five. It costs an input, and no right answer.
35. **A seat on a good line takes the longer delay when nearly all the others fail at once.** After its two rivals were cut off for 2.3 s, it raced to the end
    with 14 frames in 60 of 60 simulated races. Among eight it happens when six fail. The protocol's rule says so, but the README said "whatever anyone else does", and now doesn't.
    The check excuses only a seat with no other good line beside it, so it still flags the case of eight.
36. **One of two who quits in a temper can leave the other racing alone, for no result.** The leaver was killed after the roll had removed it, and before it had voted
    on that. The other settled 700 more frames, just as the marks say, and both left true records. `all_count_the_same_inputs` allows an unrecorded decision only 120 frames, which is stricter than `check`,
    and is unchanged. **At `bb89af8` the warning then goes off at each checkpoint, for a second**, in 20 of 20 simulated races, and in none before: settling that frame also resets the time out of touch. That is mended since.
    To see it, have seat 0 of two `quit` at 4.12 s and `kill` it at 4.65 s, on links of about 20 ms. `check` doesn't notice.
37. **The proxy was starved in ten races**, at a load of about 110, for up to 1.9 s at a time. Nine lost a steady seat's inputs, and in one the dead seats were heard for 2 s more, so
    the warning came late. The proxy now writes down its holds. Each loss that we looked up coincides with one of 50 ms or more, so that is the likely cause. `bystanders_lose_no_input` is unchanged, and has no excuse for that.
38. **The audit was wrong in four ways**, which the table below has.
39. **Two steady seats lost one input each beside short holds of the proxy, and this is not settled.** One was among eight, while the proxy was held for about 30 ms again and again. The
    other was the farthest of five, just after a crash, with holds of only 25 and 18 ms. That scenario passes 100 simulated races.

| changed check | why |
|---|---|
| `records_follow_from_the_marks` | Stricter. It stopped in silence at the first record that the replays didn't reach, and passed over races with no result. Now such a record fails, unless inputs forked or every disk was bad. An abandoned race is held to the longest log in its records |
| `removals_have_grounds` | A process that woke after 9 s signed frames from before its suspension, and the check began its window there. Cells over 60 frames old are no sign of life (section 6), so it leaves those out |
| Sequels on the wire | One may rest on a frame that has not been sent yet. The audit guessed that cell, and then blamed the signature. It now takes cells from the whole race |
| `replays_prove_the_inputs`, `ends_are_true`, `races_end`, `own_tools_accept` | When every disk fills there is no whole replay, and may be no result file. Each seat must then say so, and all must print one finish. Races with a good disk are held as before |
| `a_majority_gives_up_together`, `a_lost_quorum_is_told_and_recorded`, which are new | The first binds only an admitted process, as section 11 says. The second adds the proxy's holds to its limit |

### The authors' patches, against the documents

The audit's reader passes the test vectors of section 13. Its roll, with `struck`, agreed with every record that it could reach. Where a patch and the text differed:

| part | difference | now |
|---|---|---|
| Resignations | They were parsed and their signatures checked, and no rule about them was | Two new checks, and only an admitted life may sign one |
| Sequels | The patch merged all equal spans and had no limit of 64 frames. It didn't ask whose sequel it was | As in section 4 |
| Packed parts, claims, short headers | It ignored the zeros that fill a part, the bound on `last`, and when a short header may be sent | Checked |
| Results | Step 3 of verifying, on ties, teams and the payload, was left out | Checked |
| Records of abandonment | Any `account` passed, and no record was compared with the race's log or state. A warning that was taken down passed | Checked. A warning must stand only where the quorum was killed for good, so finding 36 was seen by reading |
| Certificates | "At most that of one's own log" reads as a condition on the height. The patch and the library both lower a greater height to that | The text should say so |
| Readmission | "All but a minority of the members" reads as counting members. Both count `played`, less that many | The text should say so |
| Giving up | Since `bb89af8` patience runs from settling a checkpoint's frame. The audit demands 28 s from its certificate, which is stricter if that comes over 2 s later | Unchanged, and no race was flagged |

### The league

`tools/league/run lost_answers SKIDLINE` puts a proxy of its own between `league load` and a league on SQLite. It keeps every request and answer, loses one answer in twenty, and kills the
service every 1 to 4 s, and once more at the end. In one run of 60 s at 30 races a second there were 23 kills and 46,893 requests, of which 14,928 were cut off. All 1,832 rosters and all 1,750 confirmed results were in
the database, each race had one signed receipt, and each of 1,210 players had just the races and wins that follow. The script notices a row that is changed by hand.
It doesn't check ratings, abandoned races, PostgreSQL or a power loss. `league bots` passed once with `--trouble outage` and once with `plug`, by its own verdict.

**The retry after the power loss** ([the league's journal](league.md#faults)) is as strict, by its author's account. The first run gave no verdict, since the harness left the database down. A lock file that names a process
which is still listed comes from simulating a power loss without a reboot. Trying again is what a supervisor does. It changes no limit, timing, workload or seed, and the wait counts in the 9 s that are reported. But the
script is not in the repository, so we couldn't see that it only retries. And the first run's database was never started and checked, so that is one power loss survived, and not two.

## A spoiled record that needed a lucky race

The gate failed once in the audit's test of itself, with no promise broken: one spoiling found no sighting to copy, and the error did not say which. By reading it was the presence
with a count over 0, which a racing seat signs only if it happens to go unheard. That presence is now made up, and a spoiling that finds nothing gives its number.

The gate then passed, but 10 of 40 more runs of that race failed in another spoiling. It took away all of one seat's votes, which cut the log short, and the new allowance for a lost prevote
read past the log's end. It now takes only those of one height, and a vote beyond the log gets no allowance. One green run says little of a test on the real clock.
