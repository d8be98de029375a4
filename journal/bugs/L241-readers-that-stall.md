# L241. Readers that stalled kept a result out

**State:** fixed. **Found by:** a tester.

## How it showed
200 of them held every connection of a copy for good.

## Cause
Only reading had a limit.

## Fix
A connection that takes none of its answer for 30 s is closed.

## Tests
`a_reader_that_stalls_is_let_go` in `crates/league/tests/service/slow.rs`.

## Cost
One small dependency, `tokio-io-timeout`.
