# D251. `watch` refused two racers' links

**State:** fixed. **Found by:** a tester.

## How it showed
It waited for the race, and exited with 2.

## Cause
Only the first link could be one that follows a player.

## Fix
It asks each player in turn, for 2 s, and goes on with all who answer once one has.

## Tests
`a_spectator_follows_two_racers` in `.ci/strangers`.

## Cost
2 s for each player who does not answer. Links through different servers are refused at once.
