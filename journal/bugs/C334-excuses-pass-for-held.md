# C334. `check` said that every promise held in races that show a known bug

**State:** fixed, but that a hold still fails no run of `check`. **Found by:** a review.

## How it showed
It passed X7, R227, R81, W313, R327 and W24.

## Cause
Where an excuse applied, it demanded nothing and did not say so.

## What was done
A promise is now held, known or broken. [The manual](../../docs/checking.md#held-known-and-broken) lists what is reported as known. As in the rig, that leaves the exit status 0.
The audit no longer says that every promise held if it skipped anything.

These excuses were taken out or narrowed:

| excuse | now |
|---|---|
| A restarted process could load at any later time | Only until it first signs |
| A signer that was ever killed needed not have had the final state | Only if it was killed within a second of the finish. In the audit too |
| Any earlier trouble allowed a longer delay | Only that of the last 20 s of racing |
| No void was demanded if the liar had ever been out, or had any other fault | One is, on a slow line or with a later fault |
| Replays of another game passed in silence | They are reported |
| A pause of 21 s excused a missing result in the audit | It takes over 30 |
| The audit demanded no last place in the last quarter | It goes by when each kart crossed the line |
| In the rig, one hold waived P22 and P23 for a whole race | It marks a break of the next 3 s as that of an overloaded machine, which fails any run but the gate's |
| A peer's word that it was held up | The rig asks the kernel how long that process waited for a CPU. `check` judges the race with holds and without, reports the difference as known, and believes only a second of a hold that no other process shared |

## What is left
`check` and the audit have no outside witness of a hold. To fail every race that only a hold explains would fail any busy machine, so `check` reports it, and the audit counts it as skipped.
The launcher would have to read the kernel's counts, as the rig does. That was not built.

A trace still has one bit of each input. The replay has all, and is checked.

## Tests
`check/tests/known.rs`, and `a_result_that_is_lost_to_a_known_issue_is_not_said_to_have_held` in `crates/lab/tests/check.rs`.
`a_hold_that_nobody_witnessed_excuses_no_lost_input` in the first is expected to fail.

## Cost
A race with a hold is checked twice.
