# Joining the rules

`054b4d11` had changed endings, leaving, forks in loose cells and versions. `f667d6cb` had changed how frames stand, juries, strikes, pacing and what a game is shown. `protocol` and `sync` had 70 hunks in conflict, and most wanted both sides.

## Version 7 with no frozen copy

One stored type changed. The old strike keeps its place and its name in files as `Ruling::BareStrike`, and the new one is the last variant, `strike_out` in JSON. A log takes only that of its version.
A replay's first roll is told its version (`Roll::under`): up to 6 no juror is left out or outvoted, and a return needs no input. `fixtures/saved-by-054b4d11/wifi` has three inputs that the new jury would decide otherwise.

## What merged cleanly and was wrong

| | what was wrong | now held by |
|---|---|---|
| W46 | The witness never vouched for an unheard seat, and a quitter always is. Only a named seat is barred. | the W46 rows |
| W624, W205 | The first form of `needed_to_miss`, and a call of the deleted `race_frame`. A duel's notice now reads the rival's report by itself. | their rows |
| W314 | A frame that stands on holders may be one that no voter has decided. [Its page](../bugs/W314-two-restarts-undo-frames.md) has the mend, and the first one, which stopped two races for good. | the model, two rows, a unit test |
| W1087 | A rollback behind the still picture was told as a `correction`. | `a_rollback_behind_a_still_picture_is_no_correction` |
| W209 | `check_determinism` compared `save_effects`, and not `effects`. | `each_mistake_is_found_at_its_first_frame` |
| R48 | The dead's last words made a race seem to go on, so a frozen screen was told nothing for 2.3 s. It is now told as soon as the quorum goes. | `two-restarts-and-a-deaf-third` |
| R81 | A thin line was flooded with pieces: see below. | `a-fetch-of-forty-seconds`, and a test of the uplink |

Both trees had mended a slow return in `diagnosis.rs`. To take only the release's failed `a_new_certificate_spares_a_restarted_peer_a_long_backlog`, so both rules stay.
Two claims a beat for a leaver (`handle_claims`) went with the search that it served, and the W14 rows pass without it.

## A line that overflows seems fast

The row of R81 looked as if it needed a new limit: the seat raced 11% of the frames, and 15 are demanded. But the system was at fault. [A big state](../big-states.md) goes with what the line can spare, by the spacing of two datagrams.
A full queue loses the pieces between them, so the more was sent, the faster the line seemed: over 500 kB/s, for one of 19. Each suspect was switched off in turn, on 8 seeds.

| 1 MB among three, at 150 kbit/s | rejoin, median and worst | upload in kbit/s, median |
|---|---|--:|
| version 6 | 39.2 and 40.1 s | 307 |
| as merged | 45.1 and 50.9 s | 499 |
| no probes | 45.8 and 50.4 s | 480 |
| no memory of a slow line | 46.3 and 50.9 s | 510 |
| the old window | 46.3 and 51.2 s | 930 |
| nothing spare | 39.6 and 40.3 s | 293 |
| **nothing spare once a queue has stood though next to nothing was sent** | 39.6 and 40.5 s | 307 |

| the median rejoin, in seconds | 300 kbit/s | 500 | 1,000 | 3,000 | 20,000 |
|---|--:|--:|--:|--:|--:|
| version 6 | 18.7 | 11.4 | 8.2 | 8.2 | 8.2 |
| as merged | 19.4 | 14.8 | 9.3 | 4.6 | 1.4 |
| now | 19.3 | 14.8 | 9.3 | 4.6 | 1.4 |

At 100 kbit/s the worst of twelve rejoins still took 112 s, against 84 in version 6, and no switch mended that. Counting pieces by server did: one of the two sent next to none. Once it had lost a few and owed none, it sent the fetcher
every beat again, and its line had no room for the next. It now spares the line for all of a big fetch, and sends no probes meanwhile. The median is 80 s and the worst 88, against 73 and 84.

So at 500 and 1,000 kbit/s a big state still comes later than in version 6. At 500 the others stall less for it, 0.25% against 0.89. That was not traced.

## Layers in `policy`

Most of its modules were one cycle of imports, which is how a clause in one could undo a fix in another. Nearly all of that came from `ending.rs`, which had three jobs: the ending, which needs everything, and two questions that everything needs.
Those are now `player.rs` and `giving_up.rs`. With `settings.rs`, `joining.rs` and `announcing.rs` there is no cycle, and `structure.rs` holds the order. Functions were only moved, and 48 seeded races with hangs, restarts and quits left the same 807 files, byte for byte.
Every rule can still read every component through `Facts`. Only `Absentees` and `Company` have inputs of their own.

## Tests that had lost sight of their bugs

Two tests that are expected to fail passed, and neither bug was mended. That of D324 kept one datagram for each moment, and a probe now follows in the same one. The stall that shows W19 had moved out of its range, which is now wider.
The five tests of windows after the finish went with their rules. [The countersignature's](../countersigning.md) have each of their cases.
