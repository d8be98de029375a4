# D442. A saved result was reported with its replay unsynced

**State:** fixed. **Found by:** a tester.

## How it showed
A seat was killed after it had saved the result, while its replay's sync was still under way. The next process synced only the result, and neither warned.

## Cause
The replay was taken to be synced before any result is saved, but the result waits for it only a second.

## Fix
A process that finds the result syncs both.

## Tests
`so_is_a_result_whose_writer_was_killed_before_it_could` in `crates/cli/tests/commands/system_calls.rs`.

## Cost
One more sync, of a second at most.
