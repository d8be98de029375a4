# R233. With a stick, a player who was cut off trails the race to its end

**State:** open. **Found by:** a tester.

## How it showed
After a cut of 5 s on `jitter`, a seat stayed 120 to 220 frames behind and was last, in 6 of 7.

## Cause
A claim that comes out of order is thrown away, and each resend is paid from the 32 kbit/s for old inputs. That yields about 60 frames a second, and a snapshot is loaded only beyond 240.

## What was done
Five times the budget brought it back in 3.3 s, but gives a beggar as much, so that was not kept. A seat that makes no gain should load a snapshot.

## Tests
`a_seat_with_a_stick_catches_up` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
