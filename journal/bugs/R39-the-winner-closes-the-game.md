# R39. A winner who closed the game at the line threw the result away

**State:** fixed. **Found by:** a tester.

## How it showed
The loser of a duel quit early. The winner crossed the line and closed the game, while the other kart still rolled. 4 of 60 real races ended with no result and no record, so the quitter escaped its loss.

## Cause
A leaver went after 2 s if every member was leaving a race that was not over. That took such a race for one that nobody cares about, though it had been won.

## Fix
Once anybody has crossed the line, the leavers see the race out (`policy/ending.rs::may_go`).

## Tests
The R39 row of `crates/lab/tests/bugs/table.rs` had no result on 8 seeds of 20, and now has one on all. `check` passed those races: it can't see who has crossed the line ([C1](C1-checker-passes-wrong-answers.md)).

## Cost
If all leave after somebody has crossed, the last stays for the game's run-out: 3 s at most for the karts, and never over 80 s.
A leaver also waits, for a minute, for another that has died without a last word.

## What failed
At first a leaver went by its own game alone. A tester had that hitch, so that it saw no crossing and went, and the winner had no quorum: `both-quit-and-one-is-behind`, 6 of 6 real races. It now also needs the others in touch, and its game as far as their leaves.
