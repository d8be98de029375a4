# W1. A race is run twice, and two results verify

**State:** fixed. **Found by:** a tester.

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
- A session refuses a roster with no first lives, so every program and binding does. Such a file is still read, to verify and replay what was saved.

For such a roster no fix exists: kill everyone after the result, put the disks back, and launch again. Version 4 kept it for whoever asked by name, and `peer` took
it with a warning, since outside programs wrote the roster first. In 550 races of real processes it gave the only second results, so a warning was no fix.

These served only that kind, and went with it: the larger quorum for the start, the note that a race has begun (in the data folder and beside the key), the lobby's fresh wait for a seat's
second and third life, the rule that any life will do at the start for a seat that asked with three, and the lie `old_requests`. Two things had come to rest on the note.
A new process waits longer for a slow disk's result if the race was run there, and now learns that from `race.json`. And `tools/rig` timed faults from it, and now goes by the log.
`start_by` stays, since a league needs to know when a race that has not begun never will.

## Tests

In `crates/cli/tests/commands`: `one_start.rs`, and in `folders.rs` a race on full disks. In `crates/net/tests/join.rs`:
`players_that_have_lost_their_disks_do_not_start_the_race_again` and the refusal. In the simulator: `a_race_is_not_run_twice`.

## Cost

No time in a race. A race by hand has its steps in another order, an outside program must read a line from each peer before it writes the roster, and a fleet needs two more copies.
A roster is of no use once too many of its processes have died before the start. A fleet's host that can't write its entry can't race.

## What failed

Holding the result until the roster's deadline is safe too, but lost results to a kill, a leaver or a slow clock during the wait. The note beside
the key alone does nothing for a new machine. A first form of it was written only after a file with bytes, so full disks gave two results.

A tester found that an unused life outlived a `fork`, so a supervisor could start the race once for each child. A life now belongs to the process that drew it (`crates/c/tests/callbacks.c`).
A copy of a whole machine's memory, made before the join, would still have it.
