# D507. A host who held Enter began the next race without its guests

**State:** fixed. **Found by:** a tester.

## How it showed
One press of a second on the result screen, in 2 of 2.

## Cause
A held key's repeats were left out only for the space bar. The first left the result, and the next was Start.

## What was done
Enter's repeats are left out too.

## Tests
`a_held_enter_is_one_press` in `crates/window/src/window/tests.rs`.

## Cost
None.
