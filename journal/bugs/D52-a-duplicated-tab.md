# D52. The copy of a tab took over its seat

**State:** fixed. **Found by:** a tester.

## How it showed
A racing tab was duplicated, and both players of a duel ended with no result.

## Cause
A copy has the session storage too, and a tab that found its key there asked no other tab.

## Fix
It always asks. A tab answers in a lobby or a race, but not while it is leaving.
One that is frozen does not answer, so it also holds a Web Lock, which the browser keeps for it and lets go of in a crash. The copy looks for that.
So does a new tab that opens the same link: a tester had one take the seat of a tab that hung for 4 s.
A tab that froze as it renewed its locker held the database, and another tester's new tab waited a minute for that. Each request now commits itself.
Over plain `http` a browser has no Web Locks. There a tab keeps an empty database open, which nobody can delete meanwhile, and the copy tries to (`crates/page/site/lock.js`).
A frozen tab does not even refuse, so the copy also makes and deletes another, to tell that from a slow disk. If the disk is stuck too, the seat is taken.

## Tests
`restored_tab` and `frozen_tab` in `.ci/browsers`. `frozen_renewal` shows the wait.
`slow_disk` slows a write with more requests, so it now also switches the early commit off. It demands what it did.

## Cost
A reload takes half a second longer. A tab that has hung for good must be closed before another can take up its seat.
