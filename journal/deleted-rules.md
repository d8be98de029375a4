# Which rules of thumb earn their place

Rules of policy had been added one bug at a time, and never measured again. An earlier trial switched off 15 of them and three levels of redundancy, and saw no harm in
twelve races of each public scenario. It had not run the lab's tests. Here each had a switch in the environment again, and all were tried against those tests, twelve rows of
`smooth` (10 races each) and `skidline population --races 100`. What got worse was traced by switching rules back on.

## Kept

| rule | without it | its test |
|---|---|---|
| A lenient juror still lacks a stream that many others lack | `findings/restarts-world`: no result in 3 races of 30, and none with it. The restarted seats stall 32%, not 21% | `restarting_all_eight_in_turn_ends_with_a_result_across_the_world` |
| After four gaps a seat must keep time for longer | a lag switch is let back in every 9 s | `a_lag_switch_is_soon_out_for_as_long_as_it_goes_on` |
| One spike that the others charged for brings a delay | `findings/blips-world` stalls 1.34%, not 0.78% | its row of `smooth` |
| Late acknowledgements bring a delay | the population loses 9.2 inputs a player, not 7.6. A route that grows by 120 ms puts its seat out in 3 races of 4 | `a_seat_whose_route_grows_longer_takes_a_delay_before_it_is_put_out` |
| Second datagrams on near or jittery links | `jitter` has 14.8 frames of lag, not 14.0, and stalls 0.14%, not 0.08%. They cost it 90 kbit/s | its row of `smooth` |
| `Redundancy::Light` | `metro` uploads 5 kbit/s more | none |

A new juror's going by the others' deadlines was not tried.

## Deleted

Of the witness: forgetting the gap that put a seat out; less slack on jittery links; more time just after a return; a deadline of 0 for the rest of a gap; staying hurried
after a gap; waiting for a cell that another holds; and waiting as long as two other jurors. Of the line: a delay for a rough line in debt, for debt on jittery links, and for clumps.
The delay for a rough line in debt has [come back](second-reading-of-version-7.md#the-three-regressions). With those ten off no row of `smooth` gained over 0.02 frames of lag. The largest change of median stall was on `home`, from 0.50 to 0.58%, and ten races can't tell that from chance.

`Redundancy::Double` is gone, and a far link gets no second datagrams at all. They cured `edge` when the cushion was short ([redundancy.md](redundancy.md)). Today's cushion
outlasts a lost datagram there: `edge` goes from 449 to 350 kbit/s and `world` from 440 to 413, with the same stall and lag within 0.04 frames.

## What that uncovered

- **`put-out-once-at-174-ms` had passed by its second datagrams.** Without them it failed on 3 seeds of 6. The suspended seat took a delay only if most others were *over a frame*
  beyond the allowance, and they were just beyond it, so one lost datagram spoiled each proof of being in time. It now takes it as soon as they are beyond: 0 of 20.
  That also mends `put-out-once-at-180-ms`, which had failed on 38 seeds of 40.
- **`late-start-among-withholders` passed by its seed**, and failed on 4 of 20 before any change. Its seat starts 260 ms late and hears four of eight. The median of that is halfway,
  so its clock jumped half of the gap each time, was deaf for 21 frames after each jump, and began the race 40 ms behind. In the countdown it now jumps all the way,
  and `put-out-at-the-start-among-withholders` holds on all its 200 seeds.
- **Two tests pass by their seeds, and are not mended.** On 40 seeds `a_snapshot_of_one_mebibyte_comes_within_the_uplinks_and_stalls_nobody` fails on 6, and the lie `undo` misses its
  sign on 5. With the [transit left out of reports](wake-ups-and-bytes.md) that was 8 and 7, their own seed among them.
- **`a_seat_that_is_out_behind_a_full_uplink_keeps_the_others_time` had passed by its seed, and then failed.** The seat came back over 250 ms early on 7 seeds of 10, and did on 6 before these changes. [W45](bugs/W45-back-with-an-early-clock.md#fix) has the cause and its mend.
