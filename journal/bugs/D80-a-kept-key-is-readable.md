# D80. A key that `roster --out` replaced was kept readable by all

**State:** fixed. **Found by:** a tester.

## How it showed
`skidline roster --out a.key`, given by mistake, kept the key as `a.key.earlier-1` with mode 0644.

## Cause
`keep_earlier` wrote its copy as any new file.

## Fix
The copy is created with the mode of the file that it keeps (`net/src/durable.rs`). On Windows it has its folder's rights, as a key does.

## Tests
`a_key_that_a_roster_replaces_by_mistake_is_kept_private` in `crates/cli/tests/commands/one_start.rs`.

## Cost
None.
