# R233. With a stick, a player who was cut off trails the race to its end

**State:** fixed. **Found by:** a tester.

## How it showed
After a cut of 5 s on `jitter`, a seat stayed 120 to 220 frames behind and was last, in 6 of 7.

## Cause
A claim that comes out of order is thrown away, and each resend is paid from the 32 kbit/s for old inputs. That yields about 60 frames a second, and a snapshot is loaded only beyond 240.

## What was done
The wrong assumption was that whatever comes out of order is cheap to send again. Four things changed, and the budget did not.

- While a peer is out, each link keeps the claims that come after a gap (`network/early.rs`). That includes the newest, so the gap no longer grows while it is being closed. By itself this brings the seat back in 1.7 s.
- A peer that is over 64 frames behind asks for no spare copies. It used to ask for up to 20, each of which took a share of some link's budget.
- A peer that hears nothing from a sender gets no old inputs from it. A cut of the way in used to spend the whole credit.
- A seat that has chased the race for as long as a fetch would take, and at its pace needs as long again, loads a snapshot (`policy/diagnosis.rs::gains_too_little`).

Five times the budget had brought it back in 3.3 s, but gives a beggar as much.

## Tests
The R233 row of `crates/lab/tests/bugs/table.rs`, and `crates/sync/src/network/tests/catch_up.rs`.

## Cost
A link holds up to 90 claims that are not yet checked, and a datagram can set off 6 more checks than its own parts need.
