# D46. A rejoiner missed the next lobby if the host was still looking at the result

**State:** fixed. **Found by:** a tester.

## How it showed
A guest came back 4 s before the host pressed Enter. It tried the finished race for a minute.

## Cause
The first fix of [D28](D28-a-crashed-guest-waits-a-minute.md) asked the host only once.

## Fix
D28's present rule, which goes on asking for 50 s while no seat answers.

## Tests
`a_guest_that_crashed_long_ago_is_not_kept_in_a_race_that_is_over` in `.ci/strangers`, where the host is paused at first.

## Cost
As D28.
