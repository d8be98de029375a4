# W13. A quitter kept its place, and seats believed what was in no log

**State:** fixed in part. **Found by:** the search.

## How it showed
A seat that quit with no input ever counted was ranked third of eight. Among three, a seat believed the certificate of the other side of a fork. Cut-off seats told their games of rulings that were in no log.

## Cause
A leaver that needed a snapshot reported that, and not that it had left. A peer that was one frame short of a checkpoint found no dissent of its own. `others_can_rule` counts a liar as on this side.

## Fix
A leaver that the rest can spare says that it has left. A racing peer doubts a checkpoint that it has not come to by the same inputs, though only for 2D. The third has no fix of its own: its race
passes now, which may be timing.

## Tests
The W13 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after.

## Cost
None was seen.

## What failed
The first fix kept two hung games in the race until nobody was left to remove them, and so cost a result. A hung game with no state now goes as soon as the rest are a quorum.
