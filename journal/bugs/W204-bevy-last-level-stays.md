# W204. In Bevy, a second race ran on the first race's level

**State:** fixed. **Found by:** a tester.

## How it showed
Three players raced track 0, and then track 1 with a newcomer. They drove track 0 again, signed that ranking, and removed the newcomer as divergent, 5 times of 5. `check_determinism` passed on both tracks.
A leaver whose app had started the next game likewise went on with that game's level and seats.

## Cause
An app has one rollback world, since Bevy binds a system to the first world that it runs in. We assumed that only the state had to be cleared, and that only one game ran at a time.
Constants, unregistered resources, disabled entities and whatever a hook spawned as its entity went all stayed.

## Fix
A game owns its constants, and lends them to the world. At a start, and whenever another game has run since, the world is emptied of all but the app's observers and message queues, and `RollbackStartup` runs.
In the app's world, a session that replaces another gets none of its entities. `check_determinism` now has its second load made in a new world, which finds a level that is made in frame 0.

| way | |
|---|---|
| A world for each game | A system can't be cloned or moved, so every game would have to add its systems in another way. An app can have this already, with an `App` for each game. |
| Move each game's level out and in | It takes unsafe code, as a level's types are unknown. |
| A new world at every load | The check would no longer find an unregistered count that seldom matters. |
| A new world at loads 1, 2, 4, 8 and so on | Tried. It missed that count too: `a_count_that_is_not_registered_is_found_though_it_seldom_matters`. |
| A new world at any second load | Tried. A tester found that it froze a real race at its second rejoin, for as long as the level takes: `no_rejoin_builds_the_level_again`. |

Bevy has no way to reset a `Local`, or the order of an unsorted query. A game may depend on neither, as before.

## Tests
`crates/bevy/tests/races.rs`, `a_session_that_replaces_another_gets_none_of_its_entities` and `a_level_that_is_made_after_the_start_is_found`.

## Cost
Two games that run at once run `RollbackStartup` at each change of turn. A constant no longer reaches the next game, and one of a registered type, which was dropped in silence, is refused.
