# L301. The order of a proof and a result changed a rating

**State:** fixed. **Found by:** a tester.

## How it showed
A cheater in a team had 25.79 or 24.21.

## Cause
Whether a seat goes by its team was read from its blame, which a late proof sets too.

## Fix
`Fate::goes_alone` says that, and only being put last sets it.

## Tests
`a_late_cheater_goes_by_its_team_whether_the_proof_comes_first_or_last` in `crates/league/tests/service/verdicts.rs`.

## Cost
None.
