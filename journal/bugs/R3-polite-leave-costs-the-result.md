# R3. A polite leave cost the result

**State:** fixed in part. **Found by:** a review, the search and a tester.

## How it showed
Three left while a window ran at the finish, and another crashed. With a window of 20 s, a leaver went before it closed. A duellist left while its rival was paused.

## Cause
The roll removed leavers after the last frame, which the log never records. A leaver stayed for 19 s, whatever the window. In the duel it stays for no longer, though its rival will wait a minute.

## Fix
No leave is signed after the last frame, and a leaver outlasts any window. The duel is open: the leaver would have to stay while the race is held up, which was not tried. Its rival can't finish alone, or there could be two results.

## Tests
The R3 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after. The duel, and games that hang for good, are in `crates/lab/tests/bugs/known_issues.rs`.

## Cost
With a window over 10 s, leaving can take that much longer than 20 s.
