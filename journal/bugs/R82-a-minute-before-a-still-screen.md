# R82. Leaving can block a game for over a minute

**State:** open. **Found by:** a tester.

## How it showed
A duellist whose rival had died could not leave for 60 s. `free`, `close` and `Dispose` block the game's thread for that long, and up to 80 s.

## Cause
A leaver stays for as long as its vote may be needed, and does so on the caller's thread.

## What was done
[The unreleased work](../unreleased.md) votes on in a thread, and lets a deserted seat go after the window. That is bound up with new features, and was not brought over.

## Tests
`a_deserted_duellist_can_leave_once_the_window_is_over` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
