# R29. Behind a line with a short queue, a seat never got a ruling

**State:** fixed. **Found by:** a tester.

## How it showed
A seat's only link was to a peer whose uplink of 450 kbit/s queued for 20 ms. It got no entry of the log, and so no result, in 3 of 4 real races.

## Cause
Entries are the longest datagrams, and always went behind a beat's inputs. That the queue dropped them every time was inferred, and the fix bears it out.

## Fix
Every fourth sending goes ahead of the inputs.

A second cause showed in 1 race of 300. The seat's datagram for its only link went behind those for six silent ones, and its own queue dropped it in every beat. So it was sent no ruling, and was timed out.
The one peer that is still heard now goes first, if it says that it does not hear this one. A wrong guess was to send every overdue ruling ahead of the inputs, which changed nothing.
That ends the time-out, but in another of 200 races (number 165 of seed 1) the seat ends without the result that the rest have.
After other changes that was 2 races of 20. The seat had the last ruling, and the signatures on the result never came, since they too went behind the inputs.
A peer whose race is over now sends its messages first, and 60 races of 60 hold.

## Tests
The R29 row of `crates/lab/tests/bugs/table.rs`.

## Cost
A peer that never answers can hold up a beat's inputs by one entry, in every fourth sending.
