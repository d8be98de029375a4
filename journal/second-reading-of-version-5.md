# A second reading of version 5

A model that wrote none of it read every change since `96d1da74` to a checker, a limit, the gate, a fault scenario or an existing test, and then the cipher and the rule for a new process.
It built nothing. It ran 16 simulated races of the scenarios that are named below, and a few of R6. All else is by reading.

The question for each change was whether it passes what used to fail, and if so whether a player would agree that it should.

## What was found

| | finding | what would be as strict, or sound | state |
|---|---|---|---|
| B | A new process is past its last life's word by its history, but its own word is capped by its game. After a slow load it reports less than its last life settled, and a second new process goes by that. It takes two restarts, a liar and cuts. | Its word and halt are never short of the word that it passed. | mended, and read again |
| C | A new process takes over a standstill for the second time only once it is past that word, which racing no longer brings. Its test was given a word that the snapshot passes. | Take it over on a quorum's reports from after the admission. | mended, and read again |
| E | The checker's excuse for a loner's longer delay counts jitter as distance, and only steady seats as near. On `jitter` any wired seat may take 5 frames unflagged. | The rule's own conditions: no jitter, a near group, and the median way. | mended, and read again |
| F | The model's `NoDelayImposed` excuses a far seat even where the honest rest are far from one another. | Excuse it only beside a group that truly is near. | mended, and read again |
| G | The two rows for a seat that is back with an early clock skip the checker, and demand only that one seat races. | Also `OneResult`, `SettledIsFinal` and `NobodyRemoved`. | mended, and read again |
| H | The gate's `population` has no limit on any figure. | `--at-most`. | open |
| I | No gate draws a race of over eight. | `search --seats 12`. | open |
| J | Eleven of `smooth`'s limits on lag were raised with the new cushion, by 0.1 to 1.1 frames: `world` from 11.9 to 12.5, `jitter` from 14.1 to 14.4, `dropout` from 12.0 to 13.1. Ten of those rows have lower limits on stall for it. On `world` the lag went from 11.6 to 12.2, for a median stall of 0.06% where it was 0.21%. | The old limits, with a smaller cushion on far networks. The changelog does own to the half frame. | open |
| K | Two races that had a result before the new rule for a new process are now expected to fail, as R22. One liar and one restart among five are enough. | No result is better than a wrong one, so the trade is sound. It is still a loss. | known issue |

One more finding was wrong. A new process seemed to take its last life's halt for its own, but `receive.rs::take_message` drops any halt of its own seat. That now has a test.

## Checkers, judges and limits

| change | as strict? | why |
|---|---|---|
| `state.rs::spoiled`: a glitch that repeats outlasts the load of an earlier frame | yes | It applies only to a seat with `repeats`, which is new, and ends at the first load from the wrong frame on. Every older scenario is judged as before. |
| `removals.rs`: a seat that had voted on the last frame need not be removed (`paused-just-after-the-finish`) | looser, rightly | It saw the race out, and only the result was slow. A seat that fell silent before its vote, or before anyone could finish, is held as before. |
| `abandonment.rs`: a record need not have standings that too few called fair | looser, with a new check | Each honest vote is now judged. That allows "unfair" widely while a seat is out: after any seat's clock jump, and for any restarted voter beside a liar. The cost is older standings, never wrong ones. |
| The six X7 races that became L13 rows | yes | On two seeds each, five have the last certified standings in every record. In `restart-just-after-a-standstill` all have those of frame 480, from before the unfair votes. So the library changed, and not only the checker. |
| `timeliness.rs`, `facts.rs`, the audit's `quorum_stays`: no larger quorum for the start | stricter | A start is owed by five of eight on any roster. |
| `rulings.rs`: quorums of 9 to 12 | yes | 6, 6, 7 and 7. Each shares two seats with any quorum or set of words. |
| `inputs.rs::keeps_the_fixed_delay` | looser, rightly | Since E it excuses only a loner beside a near group, up to its middle way, and a line that is known to be spiky. |
| The model's `NoDelayImposed` | looser, rightly | Since F, only beside an honest juror that is near the rest. |
| Stall and skips go by the display's rate | yes | At 60 Hz, which is all that `smooth` runs, the sums are the same. |
| `cost` | yes | No limit has moved. |
| `smooth` | **no** for lag, and stricter for stall | J |
| The audit | stricter | It decrypts by a second implementation, holds a result to every recorded pair, and checks late proofs. `amnesia` has no deadline to help it. It knows only eight seats. |
| The rig: no `no-lives` cases, and W1 is not excused | stricter | Each had a twin with first lives, which stays. A second start now fails every case. |
| The league's tools | yes | New cases, and the new formula for ratings, written a second time. |
| `.ci` | yes | No step is gone. `throttled` needs no line of stalls, as its race is cut short. See H and I. |
| Fixtures | yes | Nothing of versions 3 and 4 has changed. |
| `structure.rs` | looser on purpose | The cap on constants is gone. The frozen readers are now held apart by their manifest. |

## Tests and scenarios

| change | as strict? | why |
|---|---|---|
| `glitch-and-a-liar-in-a-duel`: the glitch is at 6.5 s, and was at 2.5 | yes | It is expected to fail, and the move keeps W24 in view. At 2.5 s the lab's liar stops itself, and 4 races of 4 have no result, so the test would have called W24 fixed. The spoiled state then gets into the honest seat's record, at frame 360. |
| L13 in the league: only the liar calls the late certificate fair | yes, with the lab | The demands are the same. The input now assumes that honest seats vote truly, which the checker demands of each vote. Version 4's rule keeps a test of six cases. |
| L21, L22, L25, L26, L30, W26 and R9 are no longer expected to fail | stricter | Each demands what it did. Teams are forged in the start now, and that is refused. |
| A void or a record with seats in no known order is rated by its other pairs | another rule | Each test names every place and move. With no finisher it still costs only the cheater. |
| The outbox's two tests of asking in turn | yes | Replaced by a service that is restored twice. |
| `old-requests`, the note of a start, a lobby that waits for a third life, a plan's deadline, the start that survives a restart | gone with their subject | No roster without first lives is raced, and the refusal is tested in Rust, in C and by hand. |
| `hold-start`, `second-result`, `three-of-four-start`, a hand-written roster, and a script from an earlier race | stricter | The same faults, seeds and times. Three of them were expected to fail. The script's victim must now finish. |
| Other tests that were given first lives | yes | The counts of files and of starters are one less, and nothing else differs. |
| A window that is held still closes 153 frames late, and did 73 | another rule | A seat that is out must be heard after the finish. Frames 139 and 140 are both pinned. |
| A quitter that is out is removed before the finish | yes | Replaced by its vote on the last frame. The W26 rows stay, and gain three. |
| A big state that is wrong again | stricter | It must be fetched, and nobody removed. |
| A short header has 19 bits of stamp | yes | The same edges. |
| A proof and a ruling fit a packet, and did a datagram | yes | A new test bounds each part with sixteen seats. |
| Two snapshots of 9 bytes, which had 99 | yes | Each is one piece again. |
| `Seats::ALL` became `Seats::USUAL` in tests | yes | Those races have eight seats, and their links keep their dice. |
| The cushion's own tests, and a near seat's deadline of 5, which was 6 | another rule | They pin the new one as exactly. Gluttons are no longer expected to fail. |
| A record's `silent_ms` may be up to 100 ms under the wait | yes | The wait itself is now held to the whole minute. |
| A new process's tests in `halting.rs` give words, where holding was enough | stricter | |
| `a_new_process_that_caught_up_by_old_reports_still_takes_over_the_wait` | yes | Since C it is as it was. |
| `put-out-once-at-174-ms` is no longer expected to fail | stricter | |

## A new process

With B and C mended, the argument in "A settled frame is final" is true of the code, as far as reading shows. Any quorum of the others has an honest giver of each settled frame, among 4 to 12.
Its vote on a checkpoint counts as a word even before it is past, which does no harm: it votes only on what over half of the others have vouched for.
The model has no cap on words, so only the node's tests hold the mend of B.

## The cipher

No fault was found, and "Encryption" in `docs/argument.md` is true of the code.

| could a nonce repeat | |
|---|---|
| on one link? | No. `Link::authenticate` is the only caller, and raises the stamp for each datagram, also when the clock goes back or the far end restarts. |
| by a short header? | No. Tag and nonce come from the long one, whichever is sent. |
| by fragments, relays or a second address? | No. Parts are split before they are sealed, a seat seals anew what it passes on, and a relay or a second address gets the same bytes. |
| across lives, restarts or twins? | Only if the stamp, three bytes of life and the tag of 40 bits all agree. |
| across directions, races or versions? | The keys differ. The greeting's come from another context or version, and encrypt nothing. |

Only the header's seat, life and stamp are read before the tag is found right, and no state of the link changes until then. Parts are decrypted into a copy, which is dropped if it is wrong.
