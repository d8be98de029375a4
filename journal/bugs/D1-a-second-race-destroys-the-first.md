# D1. A second race in a data folder destroys the first one's result

**State:** fixed. **Found by:** a review, and a tester.

## How it showed

The README's example, run twice, renamed over `result.json` and truncated the replay, with no warning. If the second race had no result, the first
one's was taken for it. `fleet run` did both with a second plan. A race of the same name among other keys never started.

## Cause

The files had fixed names and no owner. Whatever was in the way was assumed to be worthless.

## Fix

`race.json` says whose the files are. The newest race takes the folder and moves them to `earlier-N/`, also if there is no `race.json`, as the last release
left none. A process that has lost the folder goes on in its `earlier-N/`. A file is replaced only by a newer copy of itself. `crates/net/src/tenancy.rs` has the rules.

A result is looked for in `earlier-N/` too, so an earlier race is still known to be over. One that may be this race's, in a version that can't be
read, is an error that says so. `fleet run` copies only its own race's files, and prints a result even if its record can't be written.
`watch --result` keeps what it would have replaced.

## Tests

`crates/cli/tests/commands/folders.rs`: the stopped race, the last release's folder, the later version and the fleet's second plan, each of which fails on the last release
and on the first attempt below. Also `crates/net/tests/folders.rs`, and `crates/net/src/tenancy/tests.rs` for a takeover in the middle of a write.

## Cost

Two more files in a folder, and one synced write at the launch, off the race's threads. Nothing prunes `earlier-N/`. A process that is stopped between two system calls of
its own takeover can move one of a later race's files there too. It is kept, and a result is still found, but it is no longer at `result.json`.

## What failed

The first attempt locked the folder for the length of a race. A process that was stopped with Ctrl-Z then kept the next race off the disk for good. It
also took a folder with no `race.json` for its own, and overwrote it.

A tester then broke the second in four ways, all mended. A process that was stopped in its takeover hid a later result under another race's `race.json`: it now stops moving
once the folder has an owner, and a result is found by what it says. The league's receipt and call were overwritten, and `hand_in` took the newest race's paper. `watch --result`
overwrote through a link. And `roster` overwrote the only roster that verified the last result.
