# W312. Paused virtual machines rank those who waited last

**State:** fixed if the date shows the pause, and open if no clock does. **Found by:** a review.

## How it showed
Five of eight were paused for 60 s with their boot clocks. They woke, timed out the three who had given up, and signed a result with those last, in 4 of 4.

## Cause
A peer knows of its pause only from a gap in its clock ([W2](W2-a-suspend-is-a-pause.md)).

## What was done
`crates/net/src/clock/steps.rs` adds each step of the date forward of 1.5 s or more, up to a minute of it. A longer pause changes no vote, and a date that is set by years would wrap the stamps.
A step back is not counted, as it is [in a tab](W2-a-tab-that-sleeps.md): here the boot clock shows a sleep. The date must be set within a window of waking.

## What is left
If every clock stops, no rule helps. Take two races. In one, three of eight crash at some moment. In the other, five are paused at that moment, with all their clocks, and take no datagrams. The three give up and exit, and then the five go on.
The five read the same clocks and the same datagrams in both. In the first they owe a result with the three last, so they give it in the second too.

Evidence that needs no clock must come from those who waited: a last datagram, a jump of their stamps, or the wait that they report. They are a minority, so three liars could give the same, and then any quitter could deny the result.
Only a peer that never gives up, or a clock outside the race, would do.

## Tests
`a_peers_clock_counts_a_pause_that_only_the_date_shows` in `crates/cli/tests/commands/system_calls.rs`, and `crates/net/src/clock/steps/tests.rs`. The pause is feigned: no virtual machine was paused.
`a_quorum_whose_clocks_all_stopped_ranks_nobody_last_for_giving_up` in `crates/sync/tests/session/known_issues.rs` is expected to fail. A tester has checked the argument that it has no fix.

## Cost
One more reading of a clock in each call. A peer whose date is set forward by over 44 s takes that for a long standstill. It then won't time out a seat that is away, or dies in the next 4 s, and the result is lost if the rest are no quorum without it ([R423](R423-a-set-date-costs-the-result.md)). Its trace is ahead by the step, and a feed that it holds back goes out that much sooner, once.

These are 10 simulated races each, of four seats for 20 s. Before, a step of the date did nothing.

| the step | results | stall of that seat |
|---|---|---|
| 60 s at one seat | 10 | 0.6% |
| 2 s at every seat | 10 | 0.1% |
| 60 s at one seat, a second after another has died | 0 | 0.5% |
