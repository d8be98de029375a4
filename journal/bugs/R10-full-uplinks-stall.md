# R10. A full uplink now stalls the race

**State:** fixed in part. **Found by:** the tests.

## How it showed
With three liars who ask for everything, a far race stalls 4.9%, where it stalled none. Nearly all of it is in the 3 s after they begin. Uplinks of 320 or 500 kbit/s stall more too: `thin-far-uplinks` by 57%, where it was 19%, and it is then flagged for seats that are dead and not removed.
A far Wi-Fi seat among three stalled 7 and 22% as real processes, and spectators that begin to fill a thin uplink cost its racer a few refreshes.

## Cause
It is a cost of [W4](W4-settled-frames-undone.md). A frame now waits for the others' words, which queue behind whatever fills their lines, and the cushion grows by under a frame a second. A report in every beat takes more of a thin line.

The dead seats of `thin-far-uplinks` are another matter. Their windows close a few frames apart, so they take two rulings, and a fourth seat dies between those. To wait and record them together was not tried.

In `relay-behind-a-long-queue`, from the search, a partial cut makes a seat with 500 kbit/s and a queue of 1 s a relay. Its inputs then come half a second late, and it stays out until after the cut. It did not see its uplink as full, because the peers that no longer heard it reported no queue. That is [mended](../full-lines.md#a-line-that-did-not-know-that-it-was-full), and a row of the table.

If a quorum is linked only through a seat whose uplink is full, and a liar loads that seat more, the votes may not get through in a minute ([W10](W10-timed-out-while-heard.md)). With a queue of 50 ms that cost the result in 1 race of 200
(`restart-behind-a-busy-relay`, race 42 of its seed). With a queue of a second it does in most (`quorum-behind-a-full-relay`). That link is slower than Δ, so `skidline check` demands no result there.

## What was tried
Sending old inputs and pieces to a racer only at beats changed nothing (4.4%). A cushion that jumps when it keeps being passed gave 3.5%, against the test's 2%. Neither was kept.
Sending to those who ask for many relays last gave 4.5%, letting a racer's bulk queue for half a beat 4.1%, and both 4.4%, against 3.7% in the same three races.

## Tests
`asking_for_everything_overfills_no_uplink` in `crates/lab/tests/liars/attacks.rs`, with its limit unchanged, is expected to fail. So are R10 in `crates/lab/tests/bugs/known_issues.rs`, and `gluttons_get_only_the_idle_time_of_a_thin_uplink` in `crates/watch/tests/watch/uplink.rs`.

## Cost
None.

## Votes behind a full relay
`restart-behind-a-busy-relay` had no result in 2 of 100 races on version 4, and in 3 of 100 on version 5, where one of them fell among the table's twenty seeds. The relay's share of its line never got a round's votes out before the next replaced them.
A prevote, precommit or give-up that has waited D since it was posted or last sent now goes however full the line is. That is at most one message for each slot and link in 750 ms, and only to a peer that has not said that it has it.
With that 200 races of 200 have a result, on two seeds. It is still slow: the wait for it is 12.5 s at the median, and was 43 s once.
**It is not cured.** A fresh seed, 77413, had no result in 2 of 60. That is 2 of 260 in all, against 3 of 100, which is too few to be sure of a gain.
The rule has no unit test, and by reading lets a liar's three votes past a full line every 750 ms on each link, at the cost of the receiver's reserved share.
