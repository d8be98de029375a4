# W205. One liar's frame let a quitter keep its place

**State:** fixed. **Found by:** a tester.

## How it showed
A seat that was out quit 1.3 s before the line, and one of eight reported a frame 300 ahead. The idle kart kept its place in 6 of 6 real races, twice as second.

## Cause
The quitter dated its quit by the furthest frame in any one report. So it took itself to have left after the finish, and voted on the last frame.

## What was done
It goes by what more members report than can be liars, and at least two, or else by its own history (`policy/player.rs::date_of_leave`). Removed seats no longer count.
A first trial dated the others' leaves in that way too. But there a late date is the safe one ([R39](R39-the-winner-closes-the-game.md)), so they keep the furthest. [One word](../one-word.md) goes through the other uses of a report.

## Tests
The W205 rows of `crates/lab/tests/bugs/table.rs`, for eight and twelve, failed on 20 seeds of 20, and now on none. Also `a_leave_is_dated_by_more_members_than_can_be_liars`.

## Cost
Where too few honest seats report, a quit is dated by the frames that its own peer has decided.
