# R600. A slow lobby, or short stops, made a later crash cost the result

**State:** fixed. A jump of the clocks is [still open](R423-a-set-date-costs-the-result.md). **Found by:** the search, and a review.

## How it showed
After a lobby of 50 s, one of eight crashed in the first seconds, and there was no result. So it was after three stops of 18 s, with 6 s of racing between them.

## Cause
Nobody may time out a seat that [may have given up](W2-ranked-last-for-giving-up.md). A voter went by the longest that any peer could have waited. But the start, and each frame, had restored this one's patience.

## What was done
Each report says how much patience its sender has spent, and the voter works out until when that seat can't have given up (`finish/patience.rs`). Until then it may time it out, and vote for the finish.
Admissions and fair standings go by the old rule.

| option | why not, or why |
|---|---|
| Forget the lobby at the start | A quorum that sleeps just after its votes learns of the start a minute late. It ranked those who gave up last, in 60 of 60. |
| Count a seat's wait from its last report of an empty log | It helps neither a voter that has slept, nor after short stops. |
| Look back from each seat's last input | A game may be 300 frames behind another's inputs, so it would still look back 9 s of 13. |
| Date a report by when it is read | A peer that wakes reads old ones. |
| Follow the other voters, if more have prevoted than can be liars | It mends a jump of a few clocks. But where one honest voter misses a standstill, four votes of eight then do what took five. |
| **Date it by the voter's own input that it answers** | That holds on any network, and needs nobody's word but that seat's. |

## What is left
A voter that was not racing when it last heard that seat has no such answer, and goes by the old rule. So it does for a seat that dies before it has decided a frame.

## Tests
The R600 rows of `crates/lab/tests/bugs/table.rs`, and `asleep-as-the-start-is-ruled` among those of W2.

## Cost
A report has a new field, in version 6. It takes no room while the race runs.
