# L21. Quitting can lock in a lead

**State:** open, and has no fix that fines nobody without proof. **Found by:** a review.

## How it showed
It is the price of [L13](L13-fined-for-outwaiting-a-pause.md). In `skidline league season --seed 11 --players 2048 --races 150`, one who quits when barely ahead gains 4.3 places in a hundred in duels, and 4.8 with three friends.
With the fine it lost 14 and 39, in a longer season. One who quits when losing still gains nothing, and an honest player who meets quitters loses 0.5 at most.

## Cause
Half of the seats can deny a result, and the race is then rated as it stood.

## What was tried
In a duel whose line fails at one end, each hands in just the record that it would if the other had quit. So any rule that costs a quitter something costs one who stayed the same. A fine by likelihood
was that rule, and [its page](../abandoned-races.md) has the figures. Not to count the race pays a quitter far more: 38 places in duels.

## The age of the lead
Half of the seats can keep back their checkpoint votes, race on to see how it goes, and quit with the old standings. A duel stops 5 s past those. [A stop at 15 s](../data/stop-at-every-even-size.patch) was built for larger races, which need a window of frames to time out a dead seat.
It bounded the lead, and was taken out again.

- Among five it failed `false-marks-silence-a-rival`. Two liars kept certificates from one seat, which stopped alone and lost inputs.
- Among four and eight it cost honest races their result. With half of the seats' physics wrong for 20 s, 6 of 6 had a result without the stop and none with it, since no later checkpoint brought another try. To spare a split would spare cheaters who vote for a wrong state.

The league can't bound the age by itself. If it did not rate by old standings, whoever kept back its votes could erase a defeat, which pays more.

What is left to try is the duel's reruns and second votes at every size, with fair certificates that a seat can fetch.

## Tests
`a_race_waits_fifteen_seconds_past_its_standings_until_the_votes_come` in `crates/lab/tests/kept_back.rs` is expected to fail.
`pulling_the_plug_locks_in_no_lead` in `crates/league/src/trials/season/tests.rs` is expected to fail, in a duel and with friends, when barely ahead and at a spin.

## Cost
None.
