# C252. `check` never looked at a late proof

**State:** fixed. **Found by:** a tester.

## How it showed
It passed a race whose proofs had been changed to accuse an honest seat.

## Cause
The proofs were read, and nothing used them.

## Fix
Each honest seat's proof must verify, and convict only the scenario's liars.

## Tests
`check_holds_a_late_proof_to_its_roster` in `crates/cli/tests/commands/papers.rs`.

## Cost
None known.
