# L27. After an upgrade, the same record rated its race anew

**State:** fixed. **Found by:** a tester.

## How it showed
An upgraded `join` handed in its old record again. The league kept it twice, and rated the race by the new rules: fines of 9.01 became 0.

## Cause
What the league had noted of an old record has no identity, so it matched nothing.

## Fix
Its identity is taken from its file, and is noted when it comes again.

## Tests
`a_record_that_a_database_of_protocol_3_has_already_moves_nobody` in `crates/league/tests/service/upgrade.rs`.

## Cost
None. Any other record of that race still has it rated by the new rules, which fine nobody without proof.
