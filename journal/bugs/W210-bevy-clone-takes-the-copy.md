# W210. In Bevy, a clone took over its original

**State:** fixed. **Found by:** a tester.

## How it showed
The app cloned a kart for a ghost. The kart stood still from then on, and the ghost drove. A rollback system that cloned an entity panicked.

## Cause
Whatever had a `RollbackId` was taken for the entity of that id. A clone had one, and an app can copy one by hand.

## Fix
A clone gets no id, and in the rollback world a new one. The plugin knows its own entities by a private marker.

## Tests
`neither_a_clone_of_a_copy_nor_its_id_takes_its_place` and `a_rollback_system_may_clone_an_entity`, in `crates/bevy`.

## Cost
None. A ghost is the app's to despawn.
