# R48. A race can be held up with no seat named

**State:** fixed. **Found by:** a tester.

## How it showed
In 65 of 201 real races that were held up, mostly by many restarts, a game was told only that "the players agreed on nothing for too long". P30 promises the seats.

## Cause
Seats are named only if a quorum is out of touch (`policy/obstacles.rs::absence`). Here one is in touch, but can't rule, as in [R22](R22-new-process-may-not-halt.md) and [X7](X-no-fix.md).
A restarted process that can't be let in says that no quorum is left, and names no seat either: 39 of 91 held-up races in a later check.

## What was done
Frames that stand still for 1.5 s give `Obstacle::Stuck`, and `Node::holdup` names the unheard to a process that is not let in ([lost-quorum](../lost-quorum.md)). A finish that lacks signatures for 1.75 s names those who have not signed.

Where it was told only that nothing is agreed, the game now gets `Obstacle::Stuck`. That names the seats that are away, or else that can't vote, or whose inputs are lacking, or that have not signed (`policy/obstacles.rs::awaited`).
It says that the race waits for them, and blames nobody: a liar may be keeping something from them. A process that can't be let in is told after 10 s who is absent. C gets `UNDECIDED`, and then `ABSENT` for each seat.

## What is left
If every seat is there, can vote and has signed, `Undecided` still names nobody. A liar that only spoils votes can do that.

## Tests
The R48 rows of `crates/lab/tests/bugs/table.rs`.

## Cost
A game that shows its own words for `Undecided` needs some for `Stuck`.

## Two more cases
Two games of five hung in turn. All were heard and no cell was lacking, so the rest were told nothing for 9 s. While the roll stands still, the seats that are out are now named (`two-of-five-games-hang`).

If too many restarted before the start, their games were told for 13 s that nothing held the race up. In the lobby any process of a seat counted toward the quorum in touch, though only the roster's first life may vote there.
Now only that one counts (`network.rs::heard`, and `processes_that_may_not_start_the_race_make_no_quorum_in_the_lobby`).
