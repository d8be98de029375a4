# D25. A host can give its guests' race any name

**State:** fixed. **Found by:** the search.

## How it showed

The fuzzer's guest took a card whose race had control characters in its name. That name is signed, is saved in the roster and the result, and its beginning goes into the introducer's URL.

## Cause

A guest checked that the name was made from the room, the heat and the players, but took the room from the name itself.

## Fix

The room must be the one of the guest's own ticket or link.

## Tests

`a_card_of_another_room_is_refused` in `lobby/src/room/tests.rs`, and the script that showed it, in `fuzz/tests/edges.rs`.

## Cost

None.
