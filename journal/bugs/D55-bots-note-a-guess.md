# D55. The bots of a player who hid by a guess left a note that it had chosen to

**State:** fixed. **Found by:** a tester.

## How it showed
A player who never hid was told from then on that it had, and `--feed` was refused.

## Cause
Each bot is a `join --relay-only`, and wrote the note that D7's fix keeps a guess from writing.

## Fix
A bot writes no note. It never rejoins.

## Tests
`the_bots_of_a_player_who_hides_by_a_guess_leave_no_note` in `.ci/strangers`.

## Cost
None.
