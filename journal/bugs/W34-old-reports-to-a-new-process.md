# W34. A new process took old reports for the state of the race

**State:** fixed. **Found by:** a review.

## How it showed
By reading, and then in one node that was fed by hand. No whole race has shown it. A restarted process first got datagrams that had been sent to its last life, and held up or recorded on the way. It then took itself to be past its last life's word 50 frames
too soon. A strike could so have undone frames that another had settled by that word ([W4](W4-settled-frames-undone.md)). A second launch beside a process that raced on needed no old datagram for the same.
It also took over no standstill from such reports, and so could have voted to time out a seat that had given up ([W2](W2-ranked-last-for-giving-up.md)).

## Cause
We assumed that the first report which a process gets was made after its last life had ended. But a datagram's tag names only its sender's life, and a new process knows no earlier stamp to compare it with.

## Fix
Only a report whose log has this process's admission is sure to be newer, since that names its life. Two of the ways past the last word already went by those, and now the third does too. When it passes, the process takes the wait over again, if more is reported than it knows of.

A process may still begin to vote by old reports. It then knows no less than one that has heard too few of the others, and votes because it has been stuck for 2 s.

## Tests
`old_reports_do_not_make_a_new_process_halt_before_its_last_word` in `crates/sync/src/node/tests/halting.rs`, and `a_new_process_that_caught_up_by_old_reports_still_takes_over_the_wait` in `ending.rs` there.

## Cost
A new process that hears no quorum may halt 30 frames after its admission at the soonest, where it was 30 frames after it was first heard. That is the half second of [R22](R22-new-process-may-not-halt.md), now in every case.
