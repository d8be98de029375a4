# W20. A player who quit while it was out kept its place, and could win

**State:** fixed. **Found by:** a tester.

## How it showed
A seat quit in an outage, and another was paused for a second at the finish. The quitter was not removed in 16 of 16 real races, beat a player who stayed in 7, and won one.

## Cause
A suspended leaver goes by being called unheard. That stopped whenever the rest needed it, and after the last frame one such moment closed its window. It also came back if its coasting kart crossed the line ([W16](W16-crossed-while-out-and-left.md)).

## Fix
It is called unheard whether it is needed or not: it stays and votes, and the log resumes it if frames stand still. But the log resumes no leaver whose window is open at the finish. Only a crossing from before the quit is a place to lose.

## Tests
The W20 rows of `crates/lab/tests/bugs/table.rs`. Each kept the quitter on 8 seeds of 8, and now on none of 20.

## Cost
If a seat that the rest need dies in that window, there is no result ([R3](R3-polite-leave-costs-the-result.md)). To resume the leaver would give one, with its kart in a place that it has not earned.
