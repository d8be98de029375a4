# D21. A guest rejoins in the seat of one that died earlier on its machine

**State:** fixed. **Found by:** a tester.

## How it showed

Ann and Bob shared a data folder. Ann died and was removed. Bob crashed later, was back in half a second, got Ann's key, and lost his own seat.

## Cause

`join` took the first free folder whose race was not noted as over, and a crash notes nothing.

## Fix

It takes the one whose race wrote a file last.

## Tests

`a_guest_rejoins_its_own_seat_and_not_one_that_died_earlier_on_its_machine` in `.ci/strangers`.

## Cost

None. Two who crash together may still swap seats.
