# W4. Settled frames were undone

**State:** fixed, but for [X5](X-no-fix.md). **Found by:** the search, and a review.

## How it showed
In 1 searched race of 80 a seat that was cut off had up to 83 shown frames undone, and could have another state at a checkpoint. No liar was needed. The checker excused nearly all of it.

## Cause
The game was given frames that a strike could still undo, as long as answers were "not overdue", and a seat took its own input on trust. No tuning can mend that.

Let `t` be the members less the quorum. Say that a peer settles a frame after answers from fewer than `t` others. Cut all of those off at the moment at which it chose its input. It sees nothing
different, and the rest, who are a quorum, go on without that input. So it must wait for `t` answers, and with `b` liars for `t + b`, since they may join the rest. With `t` crashed, only a quorum less one can answer.
So among four, six or eight no protocol withstands two liars on every network, and among three not one. And the lag is at least the round trip to the last of those, less 2 frames.

## Fix
The game is given a frame only when half of the members have said that they decided it with the same digest (`policy/permits.rs::standing`). Nobody halts before a frame on which it has given its word, and a new process halts only once it is past its last life's. Trust, the firm
stance and the measure of overdue answers are deleted. `Config::strict = false` waits for a minority instead, which one liar with a cut can beat.

## Tests
The W4 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after. `a_peer_never_takes_back_a_frame_that_it_has_said_it_decided` in `crates/sync/src/node/tests/halting.rs`.

## Cost
Lag goes from 8 frames to 12 on `world` and 16 on `edge`; without `strict` it was 11 and 10 when that was tried. A report goes in every beat, with 4 bytes more. [costs.md](costs.md) has the figures.
Thin uplinks stall more, and so do races in which liars fill the uplinks ([R10](R10-full-uplinks-stall.md)). The wire changes.

## What failed
Making nobody firm left 31 of 51 such races. Always waiting, but on unsigned acknowledgements, left those with a liar. The first version lost the result of a seat that had restarted far behind, so a vote on a checkpoint counts as a word. It also
stopped a race whose two leavers had no link, and stalled a far Wi-Fi seat by 14 to 23%, since the cushion left out the verdict on its own input.

A tester then had up to 73 frames undone with no liar, in 8 of 8 real races: among three, the only witness restarted behind one-way cuts, and halted as soon as it had been stuck for 2 s. Now it doesn't, so a quorum that needs it waits until
it can hear the rest ([R22](R22-new-process-may-not-halt.md)). That was beaten in turn among eight, by three witnesses that restarted together and covered for one another, so only processes that have raced count. A third tester got round that by the other way to pass the word, which took the report of a new process, or of one liar, for how far the race had come. It now takes two reports of processes that have raced. 

A review found two more gaps, which were never seen in a race. A peer that had not heard of a restart could add the last life's word to words that others gave later, and the last life's vote on a checkpoint counted even after the admission.
Now a word counts only at a peer whose log is as long as its giver's, and a new process goes by reports from after its admission. The three tests after `ahead_of_the_words` in `halting.rs` show it. A `Presence` has a byte more.
Counting only processes that have raced brought in [R25](R25-restarts-in-turn.md), and the rule for a suspended seat [R26](R26-a-watcher-waits-for-the-dead.md).
