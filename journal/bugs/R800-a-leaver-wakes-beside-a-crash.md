# R800. A leaver that woke was let go on the inputs of the dead

**State:** fixed. **Found by:** a tester.

## How it showed
Three of six were paused, two others crashed, and one of the paused quit. The roll removed it at once, and three of five had no result, in 4 of 4 real races. So it was in version 5.

## Cause
The roll waits 30 frames, to outlast what a crashed seat had signed ahead. But in a standstill that is 60 frames, and a leaver that wakes signs all of them in one tick.
It did not say that it was needed, since it took any juror to which it had no link for a voter.

## What was done
Such a juror counts only while somebody hears it. That takes a moment to show, so a leaver whose clock has leapt says that it is needed for its first 0.8 s (`policy/leaving.rs::has_leapt`).
Both only put off a removal.

## Tests
The R800 row of `crates/lab/tests/bugs/table.rs`.

## Cost
A leave in a pause or a freeze can take 0.8 s longer.
