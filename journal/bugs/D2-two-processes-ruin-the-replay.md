# D2. Two processes of one seat ruin the replay

**State:** fixed. **Found by:** a tester.

## How it showed

A peer was paused, started again on another port, and woke. `replay` then said "not a replay", though both had said that all was saved. Sometimes one of
them also warned, falsely, that the result was not saved.

## Cause

We assumed one writer. The first process had the file open at its own offset, and wrote over the second's lines. Both used one `result.json.partial`.

## Fix

The replay is only ever appended to, and never truncated. The usual name of a partial file is for whoever gets a lock without waiting, and anyone else uses a name of its own.

## Tests

`a_process_that_wakes_writes_over_nothing_of_its_replacement` in `crates/net/src/tenancy/tests.rs`, and
`two_players_on_one_folder_leave_a_good_replay_or_are_told` in `crates/net/tests/folders.rs`.

## Cost

None that was measured.

## What failed

At first a process that was stopped just before its rename could put a poorer record of abandonment over its replacement's. A tester found that. A writer now removes the other partial
files before it judges what is there, so the late rename fails (`a_twin_that_was_stopped_before_its_rename_judges_again`).
