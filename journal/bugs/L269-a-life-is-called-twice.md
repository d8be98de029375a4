# L269. A life was called again after a later life of its key

**State:** fixed. **Found by:** a tester.

## How it showed
It asked again, and got a second roster.

## Cause
Only the key's one ticket remembered that a life had been called.

## Fix
The table `lives` remembers it for two hours, and such a request is refused as `missed`.

## Tests
`a_life_is_not_called_again_after_a_later_one_has_raced` in `crates/league/tests/service/queue.rs`.

## Cost
A row for each player and race, and a read for each batch of entries.
