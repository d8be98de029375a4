# R864. A tab that had its key waited 4 s for a slow disk, and was removed

**State:** fixed, for a tab that reloads or comes back from another page. **Found by:** a tester.

## How it showed
A racing tab came back from another page after 7 s. With IndexedDB stuck or slow it raced again only after 11.5 to 12.3 s, in 5 of 5.

## Cause
Session storage may be old after a crash, so the page always asked the database for a newer locker.

## Fix
A tab that goes away from a race notes that in its session storage. If it is back within 10 s with that very locker, it asks only the other tabs (`crates/page/site/locker.js`). The tester's cases now race after 8.2 s, as with a sound disk.

## What is left
A tab that has crashed still waits, since only the database has its newest card.

## Tests
`stuck_rejoin` in `.ci/browsers`. Its end expects what is left.

## Cost
Over plain `http` with a slow disk, it may miss a tab that has taken the seat over and frozen, all within those 10 s.
