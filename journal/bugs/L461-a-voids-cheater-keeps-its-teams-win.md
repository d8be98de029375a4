# L461. A void's cheater kept its team's gain if a record was rated first

**State:** fixed. **Found by:** a tester.

## How it showed
It had 25.79, and 24.21 if the void came first.

## Cause
The old change was kept if the places were the same, though the cheater no longer went by its team.

## Fix
`Fate::order` has the flag of [L301](L301-the-order-of-two-papers.md).

## Tests
`a_voids_cheater_goes_by_its_own_place_though_a_record_had_the_same_order` in `crates/league/tests/service/verdicts.rs`.

## Cost
None.
