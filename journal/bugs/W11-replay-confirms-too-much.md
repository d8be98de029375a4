# W11. `replay` confirmed a removal that the marks deny

**State:** fixed, but for the removals of a void, and [X11](X-no-fix.md). **Found by:** a review.

## How it showed
Two keys of three recorded that the winner had timed out at frame 0. The winner's own replay, in which all its inputs count, confirmed that it came last. So it did with forged charges, and a void's forged standings.

## Cause
The ranking went by the log's removals, which were never held against the roll. Nor was anything else that the log has.

## Fix
Every recorded change must be one that the roll makes, and the charges must be the roll's (`replay/check.rs`). A void's standings and charges are confirmed if the undisputed inputs reach their frame, and otherwise `replay` says that they are not.

## What is left
A void's removals are not held against the marks, and the league ranks by them. `replay` warns of that. A void has no agreed last frame, so a quorum of liars can date a removal after the undisputed inputs, where nothing denies it.
Earlier ones could be checked. That was not tried: it would stop no liar, and might reject a true void, as below.

## Tests
The tests of `crates/lab/tests/holes.rs` that begin with `a_replay`. `a_replay_does_not_confirm_a_void_with_a_removal_that_its_marks_deny` is expected to fail.

## Cost
A void race is played twice as far as its standings.

## What failed
A tester found that the first form rejected a true void, given only the file of the seat that was shown the other input. Where the result's own proof can explain the difference, the standings are now only "not confirmed".
