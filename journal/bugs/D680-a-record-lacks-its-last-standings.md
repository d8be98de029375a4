# D680. A restarted player's record can be one checkpoint old

**State:** fixed. **Found by:** the search.

## How it showed
Of three, one left, and another crashed and was launched again, so there was no result ([X3](X-no-fix.md)). The new process saw frame 720 certified, and its record had the standings of 600, in 3 of 10.

## Cause
The leaver and the other seat both voted on frame 720 after the record of that leave, so they were no quorum. The new process got their votes before that record, and held them to the members of its shorter log.
It kept the certificate when its log grew, and believed it. So the record was right, and the game had been told of a certificate that was none.

## What was done
Each new entry of the log drops the pending certificates that have no quorum by it, as only a strike did (`checkpoints.rs::handle_log`). A vote by a longer log is doubted for 2D, which gives that entry its time.

## Tests
The D680 row of `crates/lab/tests/bugs/table.rs`.

## Cost
None.
