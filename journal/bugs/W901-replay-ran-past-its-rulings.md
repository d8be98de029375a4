# W901. `replay` of several folders ran past its rulings, to a state that nobody had

**State:** fixed. **Found by:** a tester.

## How it showed
One of eight left early. Two others were later paused for 2 s, and struck. `replay` of all eight folders, the leaver's first, printed `no result` with a false hash, or a frame that the race never had, in 6 of 6.
Seven of the folders held the result.

## Cause
It took inputs from every folder, but a result or rulings only from the first. The struck seats' own replays hold the inputs that the strike took out, so nothing was missing, and those counted.
[W622](W622-replay-accuses-an-honest-seat.md) had the same cause, and its fix covered only admissions.

## Fix
A result in any of the folders is confirmed. With none, the longest rulings count, and of equal ones those whose replay goes furthest.
Rulings are good only for what their writer saw, so other files now fill the gaps in its replay and never go beyond it, or the last frame that the rulings name (`replay/unfinished.rs`).

A tester broke the first fix twice. It took a rival's replay that was copied into the folder for the writer's own, and it no longer filled a lost tail. Only `inputs.replay` is the writer's now.

A ruling that came just after the writer had gone can still have undone its last frames, as `Unfinished` says.

## Tests
`replay_goes_by_the_folder_that_knows_most_wherever_it_stands` in `crates/cli/tests/commands/upgrade.rs`.

## Cost
`Rulings::run` wants the writer's own file first. A damaged result or `rulings.json` in any of the folders is now a bad file, and not only in the first.
