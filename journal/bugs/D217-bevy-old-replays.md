# D217. No Bevy game could replay its races of protocol 4

**State:** fixed. **Found by:** a tester.

## How it showed
An unchanged game, built again, said that each of its old races was of another game.

## Cause
The `Scoreboard` is in every state. With twelve seats its `finished_at` grew, and its `tied` became two bytes for seat 7, so every hash changed. No fixture held a Bevy race.

## Fix
The reader of old replays asks `Game::save_for`, with the race's version, and the plugin encodes the scoreboard as that version did.
Going back to the old encoding for eight seats or fewer would have lost the races of `5b4cea25` instead, and its peers.
A game's own types are its own to keep: one that holds a `Seats` or a `PerSeat` has the changelog's step for version 5.

## Tests
`crates/bevy/tests/saved` replays a race of eight from each release, with a draw in seat 7.

## Cost
One more provided method of `Game`.
