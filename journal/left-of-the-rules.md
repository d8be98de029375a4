# What is left of the work on the rules

[Closed windows](closed-windows.md), the quicker admission of [the attacks](attacks-on-version-7.md), [juries](juries.md) and [promises](promises-of-jurors.md) are all at `3a327e01`. The gate did not pass there, and its long suites were stopped before they had a verdict.

## What failed there

| | why | mend |
|---|---|---|
| The fuzzers' `Phase::Halted` | Three silent seats no longer take a strike | `ad43ee65`. Its twelve tests pass |
| `a_seat_whose_marks_stand_for_another_state_…` | Its liar signs far ahead and falls silent, so it is now timed out first | `e2a87ae2` |
| The audit's spoiled race `struck` | It finds no strike, by reading for the same reason as the first | Not made. Give one seat `max_extra_delay = 0` |

Any other test that kills three seats of eight to get a strike may now pass without one. They have not been looked through.

## What was not run

The table of bugs on more than its first seed, but for a few rows. `smooth` on more than 12 races a row, where the bystanders' stall of `drawn, wireless` was 0.42%, for 0.32 before and a limit of 0.36 on 100 races. The long model checks, the adversary, and the 6,000 endings.
[D1086](bugs/D1086-a-crash-leaves-no-rulings.md) has a mend at `fe961430`, which compiles, and whose tests have never run.
