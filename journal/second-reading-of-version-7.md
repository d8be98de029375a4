# A second reading of the tests of version 7

The question was whether [joining](join/README.md) `054b4d11`, the release, and `f667d6cb` made any test weaker, or lost a test or a fix. The reader was a model that wrote none of it. It built nothing, so all is from reading unless a run is named.

## Method

- The names of the Rust tests, the rows of both tables of bugs, the browsers' and the strangers' tests, the worlds behind routers, the rig's cases and the gate's steps were compared by script. So were the bodies of tests that kept their names.
- The checker, its evidence, the limits of `smooth` and `population`, the audit's checks and spoilers, and the model's mutants were read as diffs against the release.
- Each line that the release added to the product after `5b4cea25` was looked for in the tree. About 400 are gone. Those that were followed up had moved, or had gone with the window after the finish, the old choice of a path or the regular's eviction. Not each was followed up.

## What is weaker than in the release

| what | release | now | would a player agree? |
|---|---|---|---|
| `smooth`, a poor seat's median share of inputs lost: `poor-wifi`, `poor-wifi-world`, `blips-world` | 1.4, 0.85, 3.0% | 1.8, 1.25, 3.2% | Not the one on that line. It is [a trade](returns.md#lost-inputs-a-trade-that-stays), and the changelog now says so |
| `smooth`, that seat's median lag on `poor-wifi` | 14.1 frames | 15.1 | The same |
| `smooth`, the bystanders' median stall on `poor-wifi-world` | 0.7% | 0.8% | No. Their lag there is held to 13.7 frames, where it was 14.5 |
| A dying seat's last inputs count everywhere if they reach | one rival | two | It is the price of [the outvoted juror](drops.md), and is in the changelog. A new test demands that all agree if they reach one |
| The audit and the rig, the most extra delay | 10 frames | 16, but 10 on a good line | Yes: the seat races on where it was out |
| The audit, a good line's delay (`cd2ca2c6`) | excused if all others had a fault | also once all jurors but one of six or more had one at once | It is the promise as worded, and three spoiled races hold its edges. The excuse has no end: a first delay long after that moment passes too |
| The checker, a leaver that goes without being heard | only if it never met the race | also once it has been told of the missing for a whole window | Yes: that is [R82](bugs/R82-a-minute-before-a-still-screen.md) |
| `wrong_guesses_and_waits_are_counted`, stalled frames | up to 3 | up to 4 | It tests the counters, and no promise |
| `host_moved`, the end of the link's server (`e71eb2ac`) | 50 s | 65 s after the players | Yes: the players keep their 50 s, and the server was as slow in the release |
| `abandoned`, in a browser | leaves a stuck race | finishes it unranked | The record is demanded as before. No browser's test now gets it by leaving a stuck race |

One more was undone. `cd38617b` had swapped the drawn loss and jitter of `a_snapshot_of_one_mebibyte_…` for a script, which has neither jitter nor two losses at once. The released race is back beside it.

All other limits of `smooth`, and all of `population`, are the same or tighter.

Two tests that were never released also pass more. Rapier's nudge (`44644d9a`) allows a removal after 2 s of waiting for a core, and a new test demands the repair on a virtual clock, so the two are as strict.
The test of a relay that throttles (`2a13b004`) loses two datagrams in five by script, so it no longer meets a long run of losses.

## What changed and is as strict

| change | why it is |
|---|---|
| `bait`, `cut-*` and `both-*` have three liars, and a few tests kill three seats, where it was two | Two no longer bring about the strike, and the demands are the same. But `two_liars_do_not_freeze_the_race_at_will` no longer shows what its name says |
| `undo` and `void-with-old-standings` cap the extra delay (`d6d83f6f`, `f29433af`) | Without the cap no seat is out, and the race tests nothing |
| A quit after the line keeps a place (`38ea29e5`) | It narrows a check that the release lacked. A kill, pause or hitch counts as before |
| The audit knows that a game can hang (`f5e81337`), and reads forfeits (`d9dae91f`, `663f8075`) | A race with no hitch is judged as before. A record after the last frame must now be a forfeit |
| The rollback check under `Finality::Eager` | It is the same under the other two |
| The worlds over ICE race as a party (`c85dad98`), and `many_networks` by a link (`28b2d8de`) | The faults and times are the same. Only the league's count of the result went |
| The queues (`7a3024d8`, `1d981481`, `e155aad5`, `c10d4d16`) | Each job runs under `set -e`, and each failure fails the step. None is tried again |
| Browsers, strangers and worlds ask for a delay of 6 | That was the default. `fitted` has the new one |
| A hidden fork is known by an honest vote to void (`1f6a20dc`) | No honest seat votes so without a proof, and the race must be void as before |
| The model's finish allows a second window to a seat that lies (`432a6620`) | The rule changed so. A new mutant holds that bound, and another the time that is made up |
| A duellist's row demands `LeftWithin` (`aa988b92`) | The other process is killed, so the demand was never meant for it. The leaver must now also end as having left |
| The model's witness may hold all cells of a frame with no drop, and need not have decided it (`7b661bf0`) | The claim changed with the rule. It asks less of a witness, but of every settled frame, and a new mutant holds "all". That such a witness keeps the frame through more restarts is argued, and no run shows it |
| Heavy loss fails on any panic (`73f3323d`); a league's placings in any order (`79a92115`); new words (`4d0fec9a`); `into_setup` (`f52df02c`) | The first is stricter. The rest demand the same facts |

## Tests that are gone

No row, browser's test, stranger's test, world of the gate, case of the rig or step of the gate that the release had is gone. Nothing that passes there is now ignored or expected to fail. Its fixtures and migrations are unchanged.
Of its Rust tests 27 names are gone, and none is lost:

| of the release | now |
|---|---|
| Bevy's `…_sends_no_message`; two tests of version 5 | Renamed, and demand more |
| The report of thirteen bytes; a run that goes three times; a screen three frames behind; a word from before a snapshot; a short deadline "a while longer"; two of the jury in `roll/tests/history.rs`; a dying peer's last inputs | Renamed, with the new rule's numbers |
| One of `line`, and five of `witness` | Gone with [their rules](deleted-rules.md#deleted) |
| Five of the window after the finish, in `node/tests` | Gone with that rule. [The countersignature's](countersigning.md) have their cases |
| The model's two of a quitter | `liars_neither_keep_a_seat_that_has_gone_…` and `a_seat_that_was_out_keeps_its_place_…` |
| Two of `native/path.rs` | Their like in `paths/tests.rs` |
| `a_regular_gets_its_place_back_…` | `a_regulars_place_is_kept_from_newcomers` |

Four mutants of the window went with it, and so did the model's runs of a drop by a quorum, which was never built. One spoiler of a presence was replaced by two. `.ci/nat cost` only measured, and `tools/transports/run` does that.

`f667d6cb` has lost only what needs its league: three tests of the guide, three in a browser, three worlds, the rig's 150 cases over ICE and TURN, and `.ci/stack`. So **the rig's blows are not dealt over ICE at all**, and only the worlds crash a seat there.
Its seven other names, and two strangers' tests, were renamed or replaced by the release or by version 7.

## Races that the release passes, and version 7 does not

`f667d6cb` brought eight races that are expected to fail. None was a test of the release, so they were run on its program, with `skidline sim FILE` and the seed of each file's first line. Version 7 is a build from just after `1f6a20dc`.

| `scenarios/holes/` | what fails | the release | version 7 |
|---|---|--:|--:|
| `a-far-seat-gives-up-its-delay` | a steady seat loses an input | **0 of 60** | **27 of 60** |
| `a-clock-step-beside-two-liars` | the same | **0 of 200** | **14 of 200** |
| `a-clumpy-line-among-twelve` | a seat stays out too long | **0 of 100** | **10 of 100** |
| `two-of-twelve-restart`, and `…-at-the-start` | a steady seat takes a longer delay | 4 and 3 of 12 | not run |
| `one-of-four-stops-as-another-is-let-in` | no result | 4 of 12 | not run |
| `a-cut-as-three-are-let-in` | no result | 25 of 30 | 0 of the first 30 |
| `away-while-restarts-stop-the-finish` | a seat that was dead for 16 s of a standstill is not removed | no result in all 30 | **10 of 30**, and no result in the rest |

So the first three were regressions, and are [mended](#the-three-regressions). They were found by searching the new rules, which favours the release: it has races that only it fails.
The last is [X8](bugs/X-no-fix.md), which the release has too. But in this race the release gave no answer, and version 7 could give a wrong one. That is [mended](closed-windows.md).

## The three regressions

| race | cause | mend | after |
|---|---|---|---|
| `a-far-seat-gives-up-its-delay` | A deadline is the link's need less the seat's extra delay, with one frame to spare. The frame that it gave back took that one, and a signed run is a little slower. | Two frames to spare, up to the shortest deadline. | 0 of 12 |
| `a-clock-step-beside-two-liars` | No clock stepped. Two seats took the liars for near, signed sooner as loners, and gave that back. The deadlines waited for a mark that was due anyway. | A deadline follows at once when its seat gives some back. | 0 of 40 |
| `a-clumpy-line-among-twelve` | No uplink was full. A far seat with clumps of 3 frames was charged until it was benched, and took no delay: the rule for a rough line in debt had been [deleted](deleted-rules.md#deleted). | That rule is back. | 0 of 10 |

On all of their 60, 200 and 100 seeds, none of the three now fails. The table runs that many.

The second mend let a liar make every juror sign again and again, by a delay that keeps changing. The test of that showed an older way: with that mend switched off, a delay of 0 and 1 by turns still changed a juror's mark in 599 frames of 600, through the age at which it signs for a cell.
So all that goes by a declared delay now shares one bound. Once it has changed over three times a second for long enough to be 2 s in debt, it is followed only as it falls. The same liar gets at most 31 new marks in 10 s.
To ration the falls was considered, and not built: a fall that is missed costs an honest seat an input, while a rise that is missed only gives it more time.

Two frames to spare at any distance mended the first two races by itself. But a seat would then gain a frame by declaring a delay, which the model's `DelayGainsNothing` forbids.
For the third, a delay for clumps, or for a large debt, did as well on six seeds. One on probation alone did not.

With these mends, `three-floods-at-the-finish` showed a false alarm of the checker. A liar came back, had 30 inputs dropped and none counted, and its removal was dated before that return. Every seat agreed on the drops.

### A second reading of `895341c5` and `93b559aa`

By reading alone. Neither can change a result.

- `895341c5` has no test of its own. A seat that is back while its spell still counts as hopeless gives up several frames of delay in one beat, if it took them while out. Its jurors' deadlines follow that as soon as they see it, but the first late cell can still be dropped.
- `93b559aa` does nothing new in a duel or among three. In a bare quorum of three of four, one liar that is late for half a second draws both honest clocks back, by up to 300 ms each time. It could stop that race anyway, but now it can also slow it and keep its inputs.
