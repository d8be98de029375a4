# The audit

`skidline check` was written beside the system, with knowledge of how it works. `tools/audit` is a second checker,
written in Python from the documents alone, before its author had read any of the source. It has its own encoding,
libsodium's Ed25519, its own scenarios, and for an eighth of the races its own launcher and network.

```sh
tools/audit/run [--races 200] [--seed 1] [--deck standard|attacks|crowds] target/release/skidline
```

That took 108 s on 32 busy cores. It exits with 1 on any violation, and keeps the folders of those races.

- **Launched races** run under `skidline race`, on scenarios from `draw.py`: every fault and lie, overlapping, at the
  start and at the finish; returns after 9.7 s and 13 s; 4–4 splits; majorities paused or killed; all eight restarted in
  turn; and races that shrink to four.
- **Proxied races** are plain `skidline peer` processes, with a proxy on all 56 links. It delays, loses, reorders,
  duplicates, replays, corrupts and cuts, and equivocates with a seat's real key. `rig.py` sends the signals and swaps
  the disks. Every datagram is kept and decoded, and one peer runs under `strace` where there is one.
- **`--deck attacks`** deals the 25 lies of [attacks.md](attacks.md) in turn, by one to three liars, about half of them with
  a restart. None of those races is proxied.
- **`--deck crowds`** has two or three seats come back together, to a state of 20 to 90 kB, with 10% or 15% loss or an
  uplink of 400 to 600 kbit/s.
- **Every run spoils good records** in 70 ways (48 with no proxy), at least one for each check, and fails if one goes unnoticed. That
  caught a check of ours that passed when a vote was missing altogether.

## Promises and evidence

The checks are functions in `promises.py` (P), `wire.py` and `voting.py` (W, proxied races only) and `figures.py` (F).

| promise | made in | check | finding |
|---|---|---|---|
| All honest seats have one state in every frame; a repair ends a glitch | promise 1 | P `states_agree` | 4 |
| A certificate has a quorum, the agreed hash, and votes that were really cast on the digest of the settled inputs | promise 1, protocol 10 | P `certificates_agree`, W `certificates_were_voted` | |
| While a quorum is steady, no checkpoint goes uncertified | checking | P `no_checkpoint_is_missing` | |
| A seat that stays divergent is out by the third checkpoint | promise 1 | P `divergent_seats_go` | **2**, 6 |
| No steady seat is removed, and no honest one without grounds | promise 1, threat model | P `removals_have_grounds` | **1** |
| No rollback or guess is deeper than 2 frames | promise 2 | P `rollbacks_are_shallow` | |
| Only a suspended or divergent seat gives up settled frames | architecture | P `loads_hide_no_rollback` | |
| Settled inputs are the ones pressed and signed | promise 3 | P `settled_inputs_are_the_pressed_ones`, W `settled_inputs_are_the_signed_ones` | |
| Equivocation voids the race with proof, and nobody is framed | promise 3, threat model | P `equivocation_fails_closed` | |
| Only a ruling drops an input, all have the same rulings, and a shortcut lasts one interval | promise 3, protocol 8 | P `inputs_are_dropped_by_ruling`, `rulings_agree`, W `one_ruling_is_decided` | |
| A voter waits at the frame it promised, a suspended one doesn't promise first, and runs carry the news | protocol 4, 7 | W `promises_are_kept`, `the_suspended_promise_second`, `runs_carry_the_news` | 5 |
| No ruling names a frame over 4 s ahead | protocol 7, threat model | P `rulings_name_near_frames` | |
| Every precommit has a polka | protocol 7 | W `precommits_follow_polkas` | |
| Only a certified snapshot is loaded | promise 4 | P `loads_are_certified` | 4 |
| Back within 10 s is readmitted; later is removed and ranked last | promise 4 | P `the_punctual_return`, `the_late_are_refused`, `the_removed_rank_last` | **1** |
| A removed seat that is in touch is told | promise 4 | P `the_refused_are_told` | |
| A knock is passed on for a second only, and a farewell is kept | protocol 5, 11 | W `knocks_are_passed_on_for_a_second`, `farewells_are_kept` | |
| A restarted life signs no input and casts no vote before its readmission | protocol 6 | W `only_admitted_lives_sign` | |
| No honest seat signs two votes, stances or checkpoints for one place, unless a ruling undid that frame | protocol 7, 8, 10 | W `nobody_signs_twice` | |
| A result, its log and its proof verify from the roster; `verify` refuses spoiled ones | promise 5, protocol 12 | P `results_verify`, `spoil.RESULTS` | |
| There is one result, and each signer had that state | promise 5 | P `there_is_one_result`, `signers_agree`, `ends_are_true` | 3 |
| The replay, the result and its folder are synced before `end` | protocol 12, formats | W `results_are_saved_before_the_end` | |
| Replays prove every input that counts, and `replay` confirms the result | formats | P `replays_prove_the_inputs`, `own_tools_accept` | 6 |
| A quorum in touch gets a result; nobody hangs, or gives up early | threat model | P `races_end`, `nobody_gives_up_early` | 3 |
| One liar puts the result off by about a window at most (15 s is allowed) | threat model | P `one_liar_delays_a_result_by_one_window` | |
| Liars can't hurry the clock | threat model | P `clocks_are_not_dragged_on` | |
| Datagrams have at most 1,200 bytes, parse, and have good tags and rising stamps | protocol 3 | W `datagrams_are_well_formed` | |
| No bad signature is passed on | protocol 3 | W `only_good_signatures_are_sent` | |
| No seed or link key is in any output; key files are private | formats | W `secrets_stay_secret` | |
| Traces are in order, and a race lasts its `seconds` | formats | P `traces_are_in_order`, `races_last_their_time` | |
| The summary's figures follow from the traces, and uploads aren't understated | formats | F `summary_is_true`, W `uploads_are_not_understated` | |

**Not checked here:** bounds on memory and work (`fuzz/` has those); the game's own ranking and who had crossed the line
(left to `skidline replay`); that liars can't *slow* the clock, and the smoothness targets, since a busy machine does
that too; locks, and the policies on lateness, penalties, pardons and shares of the uplink, except by their
outcome; that lines settled by a shortcut whose ruling never came agree between seats;
`rejoin_ms` in races with several faults; races of fewer than eight; the NAT
transport and the C interface. The proxy tells one lie. The others are the project's own liars.

## Runs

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

## Findings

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
counts from that term's first. It is what protocol.md section 12 says, and still an exact comparison. In 100 simulated races of
`found/removed-before-its-return.toml` 8 had such a removal, in 2 it decided the order, and the audit agreed with all.

Otherwise the protocol's description was enough: the encoding, link keys, log, proofs and replays worked as first written.

## A second reading of the changes to `check`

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
