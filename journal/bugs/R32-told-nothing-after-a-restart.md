# R32. A restarted player was told nothing for 19 s

**State:** fixed. **Found by:** the search.

## How it showed
A process restarted on a line that sent nothing, in a race that then lost its quorum. Its player heard that the race was held up only 19 s after the launch, in a race that owed that within 17.

## Cause
It was sent the start of the race 4 s after its launch, and took that old entry for fresh progress.

## Fix
The start counts as progress only for a process that it names (`finish.rs::handle_ruling`).

## Tests
The R32 row of `crates/lab/tests/bugs/table.rs`: flagged on 20 seeds of 20 before, and on none now.

## Cost
A player who waits long in a lobby, and is then left out of the start, may be told that the race is held up until its first certificate.
