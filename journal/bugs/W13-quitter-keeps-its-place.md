# W13. A quitter kept its place, and seats believed what was in no log

**State:** fixed. **Found by:** the search.

## How it showed
A seat that quit with no input ever counted was ranked third of eight. Among three, a seat believed the certificate of the other side of a fork. Cut-off seats told their games of rulings that were in no log.

## Cause
A leaver that needed a snapshot reported that, and not that it had left. A peer that was one frame short of a checkpoint found no dissent of its own. `others_can_rule` counts a liar as on this side.

## Fix
A leaver that the rest can spare says that it has left. A racing peer doubts a checkpoint that it has not come to by the same inputs, though only for 2D. A peer that gives up tells its game only of decisions in frames that it has settled, which
are [final](W4-settled-frames-undone.md) whoever rules on. A hung game was still told of later ones.

## Tests
The W13 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after. `a_hung_game_is_told_of_no_decision_beyond_what_it_has_settled` in `crates/sync/src/node/tests/halting.rs`.

## Cost
None was seen.

## What failed
The first fix kept two hung games in the race until nobody was left to remove them, and so cost a result. A hung game with no state now goes as soon as the rest are a quorum.
