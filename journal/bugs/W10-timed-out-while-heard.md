# W10. An honest seat was timed out while it was heard

**State:** fixed. **Found by:** the search, a review and a tester.

## How it showed
A seat whose only link was to a suspended one was removed after 3.5 s away. Another was away twice for 7 s, and back between, in a standstill. A third restarted behind a relay, half a second inside its window: 4 of 4 real races.

## Cause
The first went by an old roll, so its `Presence` seemed stale. For the second, no mark is signed while the clock stands, so nobody said that it was back. In the third, a process that is not admitted can't sign a `Presence`,
so a whole ruling had to fit into the window too.

## Fix
With no racer heard, a peer goes by the members' reports. A seat that was heard while the clock stood is not `unheard` in the next 60 frames. A new join request is a sign of life, whoever passes it on, and a process that waits to be admitted signs a `Presence` too. On a full line, those go before all other messages that are passed on.

A seat had one place for its `Presence`, so that of a second launch which died unadmitted outranked all those of the process that raced on, and even stopped it from signing any. Now the latest term and the next each have a place.
Launches that wait for the same term share one, so a `Presence` whose `due` a liar has put far ahead is not taken.

## Tests
The W10 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after. `a_second_launch_that_has_died_does_not_drown_the_presence_of_the_first` and the two after it in `crates/sync/src/node/tests/halting.rs`. No whole race has shown those.

## Cost
A liar that holds back the request of a process which has died again can start that seat's window afresh, once for each such process. A liar has one more place for messages that others pass on.

## What failed
Behind a relay whose uplink is full, and with a liar that loads it more, a seat was still timed out in 2 simulated races of 24 (`restart-behind-a-busy-relay`). Each `Presence` replaced the last and went to the back of the queue.
With that mended it was 2 of 40, since an admission took over 10 s there, and a join request is news only once. With both mended it is 0 of 40. To drop the join request as a sign of life then lost `restarted-behind-a-restarted-relay`, so it stays.

On 200 seeds, `restart-behind-a-busy-relay` still timed out a seat that was heard, twice, and had no result twice. An overdue sign of life went first among what the relay passed on, but only if its line had room.
It now goes in any case, which is one message for each seat and link in 1.5 s at most. No seat is timed out on those seeds, and one has no result, as five had before: the votes themselves don't get through ([R10](R10-full-uplinks-stall.md)).
