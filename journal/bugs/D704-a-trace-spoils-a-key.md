# D704. `peer --trace` added to a key or a result

**State:** fixed. **Found by:** a tester.

## How it showed
With `--trace 0.key`, the key could no longer be read, in 2 of 2.

## Cause
Any file was taken for an earlier life's trace.

## Fix
A file that does not begin as a trace does is left alone, with a warning.

## Tests
`nothing_is_added_to_a_file_that_is_no_trace` in `crates/lab/src/trace/tests.rs`.

## Cost
None.
