# W1. A race is run twice, and two results verify

**State:** fixed in part: for every roster that is made the default way, and not for one with no first lives. **Found by:** a tester.

## How it showed

Eight peers finish a race. Six come back on new machines, with their keys and the roster, race again, and sign a second result that is as good
as the first. Nobody lies. Every roster from `skidline roster`, `fleet plan` and the tutorial allowed it.

## Cause

We assumed that a roster is made before its processes, and that a note on the disk would tell a restart from a first launch. A process with an empty
or old disk can't tell the two apart, so it must start both times.

## Fix

The processes come first. Each draws a life and announces it, and the roster names those. A life is known for a process's own only in its memory.

- `Roster::new` takes the first lives. `draw_first_life` draws one, and `Player::join` uses it once, as the C interface already did.
- `peer --announce` prints its entry and waits for the roster. `roster` takes the entries. A fleet has one more step, `fleet roster`.
- The old kind is `Roster::that_can_run_twice`, `--can-run-twice`, or `"can_run_twice": true` in a file. `Player` and C refuse a file that has neither that nor first lives.
- A scenario can ask for that kind, and the search draws it for one race in eight, from dice of its own.

**`skidline peer` still takes a roster with only `race` and `keys`**, and warns of what it risks. The documented format promises that to outside programs, which
write the roster first and then launch. For such a roster no fix exists: kill everyone after the result, put the disks back, and launch again.
So `peer`, and `fleet run` through it, is the one place where the weaker kind is raced without being asked for by name. Refusing it there would stop those programs, and mend no race: with the flag, it can still run twice.

The note of the start beside the key stays, for those rosters only. It costs an empty file, and closes the likeliest case, in which the data folders
are lost and the keys are not. The note now goes by the keys as well as the name, and the last release's note is still heeded.

## Tests

In `crates/cli/tests/commands`: `one_start.rs`, and in `folders.rs` the last release's note and a race on full disks. In `crates/net/tests/join.rs`:
`players_that_have_lost_their_disks_do_not_start_the_race_again` and the refusal. What is left is `known_issues.rs`,
`a_roster_with_no_first_lives_has_one_result_though_every_disk_is_lost`, which is the same race with a hand-written roster, and is expected to fail.

## Cost

No time in a race, and no change to the wire. A race by hand has its steps in another order, and a fleet needs two more copies. A roster is of no use once
too many of its processes have died before the start. `Roster::new` has a third argument, and a C game must name first lives or ask for the risk.

## What failed

Holding the result until the roster's deadline is safe too, but lost results to a kill, a leaver or a slow clock during the wait. The note beside
the key alone does nothing for a new machine. A first form of it was written only after a file with bytes, so full disks gave two results.

A tester found that an unused life outlived a `fork`, so a supervisor could start the race once for each child. A life now belongs to the process that drew it (`crates/c/tests/callbacks.c`).
A copy of a whole machine's memory, made before the join, would still have it.
