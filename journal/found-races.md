# A direct test for each race that was found

A race in `crates/lab/tests/faults/found/` reaches its bug only while its seed leads there, and any change of timing moves it.
The files stay, since they are hard races, but they are no proof that a bug is still fixed.

So we took each fix that still has a counterpart out of the code, one at a time, and ran the library's unit tests. Of the first 34
such changes, 15 went unnoticed, and a later one did too. With new tests for those and a few more, each of the 63 that we tried
fails a test. We later did the same with 49 more, for the mends since, and wrote a test for each that went unnoticed. A race that is
added to the folder should get a row here.

Halts and strikes have since replaced seals and cuts. Where a rule went on in a new form, its row names the test of that form. Those tests
were matched by reading, and their fixes have not been taken out again.

## Bugs that could come back

Tests are under `crates/sync/src`, and are given by the first words of their names.

| race | what we took out | the test that fails |
|---|---|---|
| `release-before-start`, `search-no-result` | no ruling comes before the start | `the_start_takes_six_of_eight`, `nothing_but_the_start_is_voted_for` |
| `two-quit-at-once` | removals are ranked by their frames | `records_say_who_races_and_who_went_when` |
| `late-certificate` | a forgotten checkpoint is no divergence | `a_peer_that_finished_too_soon_is_repaired` |
| `outvoted-too-soon` | waiting for every racing seat's vote | `an_outvoted_peer_goes_back` |
| `quorum-through-relays` | being heard at second hand | `a_seat_that_only_another_peer_hears` |
| `clock-set-by-backlog` | old inputs are no reading, and the limit on a setback | `a_clock_is_learned_only_from`, `no_clock_is_set_back_so_far` |
| `three-against-three-clocks` | falling back to laggards | `the_clock_falls_back_to_most_members` |
| `vote-skipped-in-a-slow-ruling` | voting on every checkpoint that waited | `every_checkpoint_that_had_to_wait` |
| `votes-that-were-undone` | voting again after an undo | `a_peer_whose_frames_were_undone` |
| `signed-past-the-third-checkpoint`, `sealing-to-put-off-a-removal` | the limit on signing | `no_mark_is_signed_that_would_have_to_stand` |
| `three-divergent-on-long-links` | removing all who differ in one step | `a_seat_that_differs_at_two_checkpoints` |
| `misled-while-suspended`, `cut-before-two-checkpoints` | only racing seats are held to a state | `a_seat_is_not_held_to_a_state` |
| `repair-too-slow` | no vote while repairing, and replaying when pressed | `a_peer_that_is_repairing_does_not_vote`, `a_repair_whose_fetch_takes_two_thirds` |
| `settled-forgotten-inputs` | a proof does not end a rejoin | `nothing_is_loaded_by_a_seat_still_racing` |
| `certificate-that-one-holds` | passing on an offered certificate's votes | `the_votes_of_an_offered_certificate` |
| `behind-with-no-certificate-in-sight` | asking for a snapshot when stuck far behind | `a_peer_that_is_stuck_far_behind` |
| `pieces-passed-between-silent-servers` | servers that failed least pick first | `pieces_that_a_server_sits_on` |
| `frames-skipped-before-an-undo`, `gap-behind-a-seal` | going back for skipped frames, and from where | `frames_of_a_stream_that_were_skipped` |
| `seal-that-only-the-passed-could-reach`, `seal-on-a-term-left-behind`, `seal-beyond-a-gap` | a strike follows only a halt that this peer can reach | `a_strike_is_after_the_latest_halt`, `a_seat_whose_halt_is_missing` |
| `undone-and-needed` | a peer with no state still halts | `a_peer_that_has_to_rejoin_still_halts` |
| `foregone-and-no-quorum`, `foregone-and-cut-off`, `foregone-and-unheard` | telling of unrecorded changes, and only if no quorum is elsewhere | `a_race_that_ends_without_a_quorum_tells` |
| `void-before-the-suspension` | the same in a void race | `a_void_tells_the_game_of_a_suspension` |
| `nuisance-cascade` | no budget suspends a seat that the quorum needs | `a_seat_that_the_quorum_needs_is_charged` |
| `far-but-steady`, `far-and-thin-is-no-nuisance` | being no later than most is in time, and is excused | `a_returning_seat_that_is_no_later_than_most`, `nobody_sits_out_when_everyone_waits` |
| `begun-again` | sending the start when out of touch | `a_peer_that_has_lost_touch_sends_the_start` |
| `starved-ruling`, `starved-rejoin`, `backlog-behind-votes` | the least shares of gossip, returning seats and bulk | `on_a_line_that_inputs_would_fill`, `a_peer_that_asks_for_everything` |
| `only-relay-left-out`, `everyone-accused-on-a-thin-line` | a share for relays, and no more; closing a gap first | `a_line_too_full_for_relaying`, `a_racing_peer_gets_this_ones_stream_with_no_gap` |
| `relays-never-in-turn` | the relayed stream that has had least goes first | `the_relayed_stream_that_has_had_least` |
| `fork-on-full-lines` | the search for a fork has a share of the line | `neither_another_peer_nor_its_own_relays` |
| `queue-never-noticed` | two thirds of the links show a queue | `what_all_links_have_in_common` |
| `offers-crowd-out-pieces` | offers back off | `offers_to_a_peer_that_goes_on_needing` |
| `seal-lost-in-an-outage` | halts are resent sooner | `a_peers_own_halt_is_resent` |
| `flood-crawl-two`, `flood-crawl-three`, `long-upload-earns-a-penalty`, `complained-after-own-outage`, `late-start-among-withholders`, `standstill-behind-two-restarts`, which were mended together | ignoring ages behind a full downlink, strikes being no progress, staying out behind a full uplink, one offence for late blame, patience after an outage | `behind_its_own_full_downlink`, `cuts_are_no_progress`, `a_suspended_peer_does_not_offer_itself`, `blame_that_comes_while_a_seat_sits_out`, `after_an_outage_of_its_own` |
| `window-through-a-standstill` | a window runs by the witnesses' clocks too | `a_window_runs_on_while_frames_stand_still` |
| `window-reset-by-a-return` | a seat that has just come back starts no window afresh | `a_seat_that_has_just_come_back` |
| `clocks-apart-after-a-standstill` | making up lost time | `a_clock_that_stood_still_makes_up` |
| `sealed-past-the-end` | the end frees a halted peer | `a_halted_peer_goes_on_deciding` |
| `inputs-without-the-log` | deciding little while the log is behind | `a_peer_whose_log_is_behind_decides` |
| `liars-claim-the-most` | asking in turn the relays that claim much more | `liars_that_claim_the_most` |
| `removal-told-as-a-suspension` | a race that broke off tells of no unrecorded removal | `a_removal_that_others_may_yet_record` |
| `idle-input-decided-anew` | telling the game of an input signed for a decided frame | `the_game_is_told_of_an_idle_input` |
| `four-games-hang` | a hung game's peer votes on frames that it has not settled | `a_peer_whose_game_has_hung_votes` |
| `out-of-frames-in-a-long-stall` | leniency in a stall that outlasts every deadline | `nobody_is_lacked_in_a_stall` |
| `benched-by-late-blame` | a blame waits 10 frames for a signature, not 60 | `a_blame_does_not_wait_long` |
| none kept | no repair, and no telling of unrecorded changes, while the log is behind | `a_peer_whose_log_is_behind_does_not_blame`, `no_unrecorded_change_is_told` |
| none kept | leniency after a jump of the clock | `nobody_is_lacked_just_after` |
| none kept | a strike is no earlier than a return, and a halt than a loaded snapshot | `no_strike_comes_before_a_frame`, `a_new_process_does_not_halt_short` |
| none kept | turning firm on any real wait | `a_seat_that_waits_for_its_jurors` |
| none: an attack | a naming that a liar has kept strikes nobody | `a_naming_that_a_liar_has_kept` |
| `false-first-report`, `restarted-and-never-voting` | being level with the race is being caught up | `false_first_reports_keep_no_new_process` |
| `restarted-among-stragglers` | a new process waits for a quorum | `a_new_process_decides_nothing` |
| `vouched-for-in-a-dead-term`, `three-out-and-nobody-vouching` | sponsors, and all but three | `each_return_in_vain_doubles`, `three_of_five_who_vouch_for_nobody` |
| `two-medians-at-the-start`, `two-medians-after-cuts`, `late-start-among-withholders` | following the foremost clocks | `a_charge_moves_a_clock_once`, `in_the_countdown_a_clock_creeps` |
| `a-seal-for-each-voter` | the earliest of a seat's halts counts | `a_halt_is_replaced_by_any_earlier_one` |
| none: found by reading | reading a snapshot's roll before the game is asked to load it | `the_game_is_not_asked_to_load` |
| `sought-at-two-addresses` | paying for the second address | `a_datagram_that_also_goes_to_a_second_address` |
| `inputs-without-the-log-one-way` | staying behind through a silence, an old report and a single entry; believing the only seat heard | `a_peer_stays_behind_until_most`, `a_report_from_before_a_silence`, `one_longer_log_is_believed` |
| `last-one-left-behind` | being level once no member ever said otherwise | `the_last_seat_left_is_level` |
| `hung-while-cut-off` | timing a hung game by every beat | `a_game_has_hung_a_second_after_the_window` |
| `slow-display-and-no-rollback`, `catching-up-with-no-rollback` | the physics that a slow display is owed | `a_game_that_is_behind_gains`, `a_seat_that_is_out_gets_twice_the_physics` |
| `void-with-no-shared-standings` | a void without standings, proposed and accepted | `a_void_goes_without_its_standings` |
| `fork-at-the-finish-and-no-endorsement` | endorsing with a proof | `a_finish_that_is_not_its_own` |
| none: attacks | a removed seat's round trip, queue and relays | `the_round_trips_of_removed_seats`, `removed_seats_cannot_make_the_downlink`, `a_removed_seat_is_not_asked` |
| none: attacks | liars' heights, frames and round trips | `a_height_that_only_liars`, `a_peer_that_has_the_height`, `three_liars_cannot_raise`, `no_links_set_a_timeout` |
| none: attacks | who pays for leniency, and who is spared after a halt or the start | `a_named_seat_pays_for_leniency`, `a_seat_that_only_another_says`, `nobody_is_judged_for_a_second` |
| none: attacks | noticing a juror's false word | `a_drop_shows_that_a_juror_has_lied` |
| none: attacks | blaming no juror, and waiting for no named leader | `a_stall_for_a_verdict_is_blamed`, and in the lab `one_liar_that_spoils_three_rounds` |
| `undone-in-a-hitch` | giving up the state as soon as a released frame is undone | `a_released_input_that_is_dropped_is_never_settled` |
| `log-starved-by-relays`, `log-starved-by-gossip` | rulings may use the share of returning seats | `rulings_go_when_other_shares_are_used_up` |
| none: an attack | closing every window after the finish | `a_window_that_neither_runs_out` |
| none: an attack | searching for a fork when stuck | `a_digest_of_a_later_frame_is_answered` |
| none: attacks | a late polka | `a_leader_listens_for_locks` |
| `thin-lines-and-a-late-start`, `thin-lines-and-one-quits`, `thin-lines-and-mashing`, `thin-lines-and-three-restarts` | measuring the way out alone, a queue's rise, the line's speed, and telling skipped beats from loss | `only_a_queue_on_the_way_out`, `a_queue_shows_before`, `the_fastest_of_two_links`, `beats_that_were_skipped` |
| none kept | a strike sets a waiting clock, and jitter is no queue | `a_clock_that_a_strike_finds_waiting`, `a_rise_of_the_round_trip` |
| none kept | giving up on no race that moves, and no rejoin after the last frame or while gaining | `a_peer_in_touch_with_a_quorum_gives_up`, `a_peer_that_has_finished_keeps`, `a_peer_that_is_gaining` |
| none kept | which streams are asked for, and urgently | `a_suspended_seats_stream_is_asked_for`, `a_stream_that_this_peer_has_just_lacked` |
| none kept | no vouching for a seat that has left, no complaint after the end | `a_seat_that_has_said_it_is_leaving`, `a_complaint_after_the_end` |
| none kept | counting the liars among no members overflowed, which a release build hid | `a_race_that_everyone_has_left` |
| `leaver-counts-on-hearsay` | a leaver counts only those that it hears itself | `a_leaver_does_not_count_on_a_seat` |
| `restarted-and-heard-by-one` | dating a presence by the others' reports | `a_seat_whose_clock_is_behind_dates` |
| `two-of-five-claim-a-longer-log` | taking any minority for liars | `the_reports_of_removed_seats_count` |
| `each-side-believes-the-others-certificate` | counting its own doubt | `a_peer_that_went_by_other_inputs` |
| `window-at-the-finish-outlasts-patience` | a window's frames are progress | `the_frames_of_a_window_that_is_open` |
| `woken-seat-never-catches-up`, which later led to this bug | counting complaints again when the quorum shrinks | `complaints_that_were_one_short` |
| `heard-by-its-backlog` | a relayed backlog is no sign of life | `a_seat_whose_old_inputs_are_passed_on` |
| none: the audit missed them | complaining of a missing halt, overdue records, `differed` across a readmission | `a_seat_whose_halt_is_missing`, `a_record_waits_for_a_strike_only`, `dropping_out_and_coming_back` |

`clocks-drawn-on-by-extra-delays` and `every-juror-leaves` have no direct test yet. Nor has one been named for `round-that-never-ends`,
`flooded-to-the-end`, `leaver-counts-on-silent-voters`, `paused-through-a-standstill`,
`quit-while-deaf-and-suspended` or `watcher-left-out-of-a-cut`.

## Bugs that can't

| races | why not |
|---|---|
| `return-held-up-by-own-promise`, `promised-and-outvoted`, `rival-motions`, `lone-seals-in-turn`, `removed-before-its-return`, `never-in-step`, `search-never-readmitted` | There are no promises, motions, releases or offers to return. The roll readmits a seat. |
| `voting-for-own-timeout`, `window-splits-the-voters`, `each-side-times-out-another`, `two-time-out-and-four-do-not`, `three-floods-at-the-finish`, `gone-just-before-the-finish`, `stale-knock-after-a-cut`, `stale-knock-at-the-finish`, `window-used-up-by-a-stall`, `loading-in-a-stall` | No voter times a seat out by itself. The roll does, from marks. |
| `penalty-that-half-see`, `slow-ruling-makes-a-nuisance` | Nobody counts offences by itself. The roll does. |
| `all-uplinks-full` | A peer now measures its uplink's own queue, and no longer infers it from its round trips and its downlink. |
| `farewell-only-by-relay` | A leaver is heard, and races on, until the roll lets it go. |
| `condemned-voters-with-higher-seals` | There are no seals. A strike is after the latest halt that can be reached. |
| `forgotten-votes` | Silence convicts nobody. States are compared in marks. |
| `foregone-but-undone`, `foregone-for-seven-seconds`, `foregone-by-a-false-seal`, `foregone-with-a-seat-to-come` | There is no shortcut past a ruling. |
| `undone-just-after-the-finish` | Not mended: the seat still reloads for nothing. The checker allows that, but no wrong frame. |
| `quit-with-no-process`, `quit-in-a-long-lobby`, `start-held-up`, `start-heard-by-the-cut-off`, `killed-before-the-others-start`, `outage-into-a-pause`, `outnumbered-among-four`, `far-and-serving-a-penalty`, `equivocation-over-in-the-lobby`, `foregone-and-killed`, `foregone-and-left`, `foregone-and-repaired`, `watcher-resumed-in-the-past`, `cut-just-after-the-last-frame`, `outnumbered-at-a-finish-with-no-result`, `removal-dated-back`, `two-hitches-in-one`, `all-may-have-strayed`, `named-before-its-removal-is-recorded`, `flood-until-a-steady-seat-gives-up`, `outage-longer-than-the-window`, `spike-longer-than-the-window`, `resumed-after-going-back`, `crossed-the-line-in-a-stall`, `forked-and-deaf-for-good`, `removed-a-checkpoint-after-the-glitch`, `verdicts-forked-among-three`, `struck-and-at-once-resumed` | The library was right, and the checker or a liar was wrong. These have no direct test of the library. |
