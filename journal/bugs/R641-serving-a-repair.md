# R641. Serving a repair cost a steady seat an input

**State:** fixed. **Found by:** the tests.

## How it showed
Four seats served 200 kB to a fifth, at 60 ms. One of them lost an input, in 1 race of 20.

## Cause
Jurors wait longer while their lines are busy with a seat that returns, since everyone's are. A seat that repairs its state races on, and so did not count.

## What was done
Any snapshot that is being served counts (`Network::is_uplink_behind`). None of those 20 then lost one, which is too few to be sure of much.

## Tests
`a_line_that_serves_a_racers_repair_is_busy` in `crates/sync/src/network/tests/catch_up.rs`. The race is `two-repeating-glitches`, with seed 635340061525167378.

## Cost
A liar who keeps asking for pieces has drops take up to 4 frames longer. It could already do that by sitting out.
