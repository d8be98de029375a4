# D3. A result or a key is reported that is not synced

**State:** fixed. **Found by:** a tester, and a review.

## How it showed

- A peer was killed between the rename of its result and the folder's sync. The next printed that result, and synced nothing.
- `keygen` printed a key whose name was not synced. A full disk left an empty file, which both `read_key` and `create_key` then refused for good.
- `watch --result`, rosters and a fleet's copies were plain writes. On Windows no rename was flushed.

## Cause

Each writer had its own idea of "saved", and a reader took a file's being there for proof that it would stay.

## Fix

One function, `write_durably`: a partial file, a sync, a rename, and a sync of the name. On Windows that last is a second flush of the file. `DataFolder::saved` syncs what it finds,
and warns if it can't. A key gets its name only when it is whole, by a hard link. Where there are none it is renamed over an empty file that holds its place,
and an empty file is never taken for a key.

## Tests

`crates/cli/tests/commands/system_calls.rs` records the syncs of a key, of a found result and of a spectator's result. With
`a_key_that_a_full_disk_refuses_can_be_made_later` in `folders.rs`, all fail on the last release. `crates/net/src/keys/tests.rs` has the file system with no links.
No power was cut, and nothing here was tested on Windows.

## Cost

A few syncs, none on a thread of a race. A launch that finds a result may wait a second more for a stuck disk.

## What failed

The first attempt at keys needed hard links, so `keygen` failed on FAT.

A durable write needs room for a second copy, so a restarted `fleet run` with a full `--out` failed to rewrite its rosters, and lost every seat. A tester found that. It now
writes none that is there, and reports a failure of the record only at the end (`a_host_whose_record_can_not_be_written_races_and_says_so_at_the_end`).
