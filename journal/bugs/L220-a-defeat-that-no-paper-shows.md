# L220. A quitter's defeat was erased if its rival left too

**State:** fixed. **Found by:** a tester.

## How it showed
One quit a duel. The other drove on for 8 s and closed the game. The race stayed open.

## Cause
A leaver signed a record only in a hold-up, or after the line.

## Fix
Those who leave a deserted race sign one if its log has put a seat last (`policy/abandonment.rs`). Nothing that peers send changes.

## Tests
`the_last_to_leave_a_race_has_a_record_of_who_quit_before` in `crates/lab/tests/faults/abandonment.rs`.

## Cost
One more file for such a race.
