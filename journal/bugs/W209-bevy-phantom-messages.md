# W209. In Bevy, rollbacks made final messages of what never happened

**State:** fixed. **Found by:** a tester.

## How it showed
An observer of `Add` or `Remove` wrote a `rollback_message`. With two rollbacks the app got 942 splats for 918. `check_determinism` passed.

## Cause
Restoring a state spawns and despawns, which we took to be invisible to the game. It ran the observers and hooks, and their messages were taken for the next frame's. The check never looked at messages.

## Fix
Every observer of the rollback world, also one that a rollback system adds, runs only inside a rollback schedule. Bevy can't mute a hook, so messages and `RemovedComponents` are emptied before the frame.
Emptying alone would have left an observer that spawns or scores to spoil the state.
`check_determinism` compares how many messages of each type a frame wrote, through `Game::save_effects`. That finds a message that hangs on `Added`.

## Tests
`a_rollback_or_a_new_race_sets_off_no_observer_and_sends_no_message` and `a_message_that_a_rollback_would_make_up_is_found`, in `crates/bevy`.

## Cost
An observer can no longer give a restored entity an unregistered component. A required component does that.
