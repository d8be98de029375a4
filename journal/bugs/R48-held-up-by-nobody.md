# R48. A race can be held up with no seat named

**State:** fixed. **Found by:** a tester.

## How it showed
In 65 of 201 real races that were held up, mostly by many restarts, a game was told only that "the players agreed on nothing for too long". P30 promises the seats.

## Cause
Seats are named only if a quorum is out of touch (`policy/obstacles.rs::absence`). Here one is in touch, but can't rule, as in [R22](R22-new-process-may-not-halt.md) and [X7](X-no-fix.md).
A restarted process that can't be let in says that no quorum is left, and names no seat either: 39 of 91 held-up races in a later check.

## What was done
Where it was told only that nothing is agreed, the game now gets `Obstacle::Stuck`. That names the seats that are away, or else that can't vote, or whose inputs are lacking, or that have not signed (`policy/obstacles.rs::awaited`).
It says that the race waits for them, and blames nobody: a liar may be keeping something from them. A process that can't be let in is told after 10 s who is absent. C gets `UNDECIDED`, and then `ABSENT` for each seat.

## What is left
If every seat is there, can vote and has signed, `Undecided` still names nobody. A liar that only spoils votes can do that.

## Tests
The R48 rows of `crates/lab/tests/bugs/table.rs`.

## Cost
A game that shows its own words for `Undecided` needs some for `Stuck`.
