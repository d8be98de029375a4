# D56. The C example could not find a result that a later race had moved aside

**State:** fixed. **Found by:** a tester.

## How it showed
Race A, then race B in the same folder, then A's roster again. The library said `ALREADY_OVER`, and the example verified B's result against A's roster, and failed.

## Cause
The result can be in `earlier-N/`. The header did not say so, and the examples did not look.

## Fix
It says so, and the C and C# examples look.

## Tests
The last step of `regatta` in `crates/c/tests/programs.rs`.

## Cost
None.
