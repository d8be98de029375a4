# D248. `report --out` destroyed a key file

**State:** fixed. **Found by:** a tester.

## How it showed
A slip of the hand, with exit 0 and no copy. By reading, `search`, `population`, `fleet plan` and `fleet gather` also wrote over what they found.

## Cause
Each wrote its files in its own way.

## Fix
Whatever is in the way is kept as `NAME.earlier-N`. Only a report is replaced by a report, and a summary by a summary.

## Tests
`a_report_replaces_only_a_report`, `a_search_keeps_what_the_last_one_found` and `gathering_takes_a_late_proof_and_keeps_what_was_in_its_way` in `crates/cli/tests/commands/papers.rs`.

## Cost
None known.
