# L32. After a restore, a rival's hand-in hid the loss of an older race

**State:** fixed. **Found by:** a tester.

## How it showed
A player had one race against a rival who was gone, and then 64 against another. A restore lost all of them, and the second rival handed in its 64 first. The player's `join` ran on, and the first race stayed lost until it was restarted.

## Cause
`join` took it that a league which has the latest 64 races has the older ones too. [L29](L29-a-second-restore.md) mended that only for races which it had handed in again itself.

## Fix
Each check also asks about 64 of the older races, in turn (`online/src/league/outbox.rs::due`).

## Tests
`every_race_is_asked_about_in_turn_though_none_is_known_to_be_lost` in `crates/online/src/league/outbox/tests.rs`. It shows that rule, with no league.

## Cost
One more request every 30 s from a player with over 64 races. A loss that is hidden in this way takes up to 30 s for each 64 races to be found: 8 minutes for a thousand.
Asking about all of them each time would make the league's load grow with its age.
