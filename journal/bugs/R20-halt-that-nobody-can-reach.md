# R20. Eight seats were alive, and the race stood for good

**State:** fixed. **Found by:** a tester.

## How it showed
Once, on a machine with ten times the work that it had cores for. After a strike all eight complained of one another, no ruling came, and they gave up. 32 aimed races did not repeat it.

## Cause
The fix for [W4](W4-settled-frames-undone.md) brought it in. A peer no longer takes back a halt at a frame that it has decided. But as a juror it decides a frame before it has signed its verdicts, and it signs
nothing far beyond a checkpoint that its game has not come to. With the games stopped for a strike, everyone had halted at frames of which nobody could ever be sure.

## Fix
A peer gives its word, and halts, no further than 30 frames before that limit (`policy/halting.rs::promised`).

## Tests
`a_peer_gives_no_word_and_no_halt_on_a_frame_whose_verdicts_it_may_not_sign` in `crates/sync/src/node/tests/halting.rs`. No whole race shows it. The model has the limit since, and its mutant `promises_all` deadlocks in the first run.

## Cost
A peer whose game hitches stops being a witness half a second sooner.
