<<<<<<< HEAD
# R81. After a long fetch, a player never races again

**State:** fixed. **Found by:** a tester.

## How it showed
With 10 MiB of state, or 2 MB among three on thin lines, a restarted player loaded one snapshot after another. `check` passed it, and no size is refused.

## Cause
The history runs at most 1,024 frames ahead of the physics, and all that could show those frames to stand is further on.

## What was done
The history may run as far ahead as inputs are stored, which is a minute (`tuning.rs`). Both bounds now grow by the frames that the race has gone on for during the fetch (`Facts::fetching_time`). Only certificates count toward that, so no liar can add to it.

A game whose starting state saves to over 64 MiB is refused when its session is made. A state that grows beyond that later is not.

## Tests
The R81 rows of `crates/lab/tests/bugs/table.rs` have fetches of 40 s and of over a minute. Also `only_a_state_of_over_64_mib_is_refused` in `crates/sync/src/network/tests/catch_up.rs`.

## Cost
A peer keeps the inputs and rolls of as long as its fetch took, and a minute more at most.
||||||| bd98d02d (Put the tree back to 5b4cea25)
=======
# R81. After a long fetch, a player fetched again for ever

**State:** fixed. **Found by:** a tester.

## How it showed
With 10 MiB of state, or 2 MB among three on thin lines, a restarted player loaded one snapshot after another. `check` said that every promise held.

## Cause
The guess was that inputs are kept for only 15 s. Keeping them changed nothing, since a fetcher collects them as it goes. It was the history, which ran at most 1,024 frames ahead of the physics.
A frame goes to the physics only once it stands, and the words and certificates that could show it were all further on than that.

## What was done
The history may run as far ahead as inputs are stored, which is a minute. A server also keeps the inputs since any snapshot that it is serving, for a fetcher that loses some. The checker flags a second long fetch.
That left a fetch of over 55 s without end. Both bounds now grow by as far as certificates have got during the fetch, which no minority can add to. After a fetch of 74 s the seat races on.

## Tests
R81 in `crates/lab/tests/bugs/table.rs`.

## Cost
A peer that is that far behind keeps the rolls of as long as its fetch took.
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)
