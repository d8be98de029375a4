# R22. A new process that never heard a quorum can't help to strike

**State:** open. **Found by:** a tester.

## How it showed
One of eight restarted, with no link to three of the others. Those three crashed just after it was admitted. The five that were left had no result, in 3 of 3 real races.

## Cause
It is the price of the last fix for [W4](W4-settled-frames-undone.md). A new process halts only once it knows that it is past its last life's word. The three may have settled by that word, and it can't ask them.

## What was tried
Nothing more. Halting after 2 s, as before, undoes settled frames. A signed word from those who admit it would carry through a relay.

## Tests
R22 in `crates/lab/tests/bugs/known_issues.rs`, which is expected to fail.

## Cost
None.
