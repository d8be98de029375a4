# L225. A player who first raced in an upgrade was never found by name

**State:** fixed. **Found by:** a tester.

## How it showed
It was on the board, and the search did not find it.

## Cause
A name was listed only as it changed, and a copy of protocol 4 lists none.

## Fix
A chore goes round the players, and lists what is missing (`chores.rs`).

## Tests
`a_player_whose_name_was_never_listed_is_found_in_any_case_and_alphabet` in `crates/league/tests/service/pages.rs`.

## Cost
Each copy reads 500 players every 2 s, so a round of a million takes 67 minutes.
