<<<<<<< HEAD
# R82. Leaving can block a game for over a minute

**State:** open. **Found by:** a tester.

## How it showed
A duellist whose rival had died could not leave for 60 s. `free`, `close` and `Dispose` block the game's thread for that long, and up to 80 s.

## Cause
A leaver stays for as long as its vote may be needed, and does so on the caller's thread.

## What was done
No fix was built. A vote needs the game's physics. In Rust, C and C# the game is called only on the caller's thread, and neither it nor a transport after the free. So a free that returns at once can't vote, and may cost the rest their result.
[The unreleased work](../unreleased.md) does it only for a game that opts in, as `close_in_background`, `DisposeInBackground` and `leave` do today. It also lets a deserted seat go after the window, which costs a paused rival its win.

In Bevy `leave` and `AppExit` block nothing, and only to remove a session that is not done does. The plugin can't take that over: `remove_resource` hands the player to the app, which may `abandon` it.
A `Drop` for `Session` would forbid that move, and so break programs of the last release. The leaver's port would also still be in use when their next race binds it.

## Tests
`a_deserted_duellist_can_leave_once_the_window_is_over` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail.

## Cost
None.
||||||| bd98d02d (Put the tree back to 5b4cea25)
=======
# R82. A deserted duellist could not leave for a minute

**State:** fixed. **Found by:** a tester.

[lost-quorum](../lost-quorum.md) has the cause, the mend and its argument.

## Tests
R82 in `crates/lab/tests/bugs/table.rs`, and `crates/sync/tests/session/holdup.rs`.

## Cost
A rival who comes back after its window may find the other gone. It then has a record, where it had a win.
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
