# D13. The league's side of an upgrade

**State:** fixed. **Found by:** a tester.

## How it showed
With a league and players of different versions, three who finished a race had their result refused and were fined 10.83 each, and the dropout 0.11. A saved result was never handed in, with no warning.
A player who crashed and upgraded could not queue for four minutes. And a second result of an old race got 503 for ever.

## Cause
The league matched any version, and verified only its own. `join` took a paper that it could not parse for none, and always tried to rejoin its last race.

## Fix
- The league matches only its own version, and tells the others which side must upgrade. It could verify version 3, but those rules let one key sign a ranking. It still counts the races that it called
  under version 3, by the version in its own roster of each, so no new race is held to the old rules.
- A league of `a830270` can't be mended, so the client won't queue in one. And that league won't start on tables that this one has brought up to date.
- A paper is handed in as the bytes on the disk. One that can't be read, or is refused, gets a warning at each start.
- `join` skips a race that its build can't rejoin, and says so.
- `docs/league.md` gives the order.

With it came the rest of W5: in a void or abandoned race, a seat that the log removed after the line stays ahead of those that it had beaten.

## Tests
`crates/league/tests/service/upgrade.rs`, on the database and folders in `fixtures/protocol-3`. `upgraded_player` and `bad_races_in_the_outbox` in `tools/league/cases.py`.
For W5, `a_winner_that_left_after_the_line_keeps_its_place_in_a_void_or_abandoned_race` and `a_loser_cannot_sign_away_the_place_of_a_winner_that_has_left`.

## Cost
Once a league is upgraded, its players must upgrade to race, and it can go back only by a backup.
