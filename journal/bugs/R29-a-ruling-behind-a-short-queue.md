# R29. Behind a line with a short queue, a seat never got a ruling

**State:** fixed. **Found by:** a tester.

## How it showed
A seat's only link was to a peer whose uplink of 450 kbit/s queued for 20 ms. It got no entry of the log, and so no result, in 3 of 4 real races.

## Cause
Entries are the longest datagrams, and always went behind a beat's inputs. That the queue dropped them every time was inferred, and the fix bears it out.

## Fix
Every fourth sending goes ahead of the inputs.

## Tests
The R29 row of `crates/lab/tests/bugs/table.rs`.

## Cost
A peer that never answers can hold up a beat's inputs by one entry, in every fourth sending.
