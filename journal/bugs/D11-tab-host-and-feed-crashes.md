# D11. A crashed tab loses its seat, a crashed host strands its guests, and a feed withholds its result

**State:** fixed. **Found by:** a tester.

## How it showed

- A tab or a browser that was killed, and given the link again in 2 s, was told that the race had started without it.
- A host that was killed just after it had stored the card, and was back in 1 s, never sent it to those who came by the link.
- A feed that restarted at the finish had the result, and its spectators ended with none.
- A page with an older wire was admitted, and ranked last. That is [D13](D13-older-spectators-and-guests.md).

## Cause

The page left its key for the next tab only at `pagehide`, which no crash sends. A native host that rejoined opened no lobby. A tape with no snapshot sent nothing at all.

## Fix

A tab in a lobby or a race keeps its locker in IndexedDB, synced, and a new tab takes it unless the first answers within 500 ms. A guest says hello only once its key is on the disk, and a host
gives out a card only once that is, or after 4 s. A guest that has lost the card is sent it again. A host that rejoins opens its lobby again, with the card.
A tape that has the result sends the log and that.

## Tests

`crashed_tab`, `crashed_browser` and `slow_disk` in `.ci/browsers`, `a_host_that_crashed_at_the_start_still_gives_out_the_card` in `.ci/strangers`, and
`watch/src/tape/tests.rs`. The race that first showed the feed's bug, in `watch/tests/watch/races.rs`, no longer reaches it under version 4 of the protocol.

## Cost

Half a second more to take up a closed tab's seat. The key is on disk from the lobby on. A race that a browser hosts starts a tenth of a second later.

## What failed

The first fix let a second tab with the same link take over a seat that was racing, which ends a race of two. It also used the local storage, which a browser
writes to disk seconds late, so one that was killed at the start still lost its seat.
The second stored it as the race began, and waited for nothing. `slow_disk`, in which each write takes 2 s, lost a host's seat and a guest's that way.
