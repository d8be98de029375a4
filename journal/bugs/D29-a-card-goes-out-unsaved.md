# D29. A native host gives out the card before it has stored it

**State:** fixed. **Found by:** a review.

## How it showed

With the host's disk stuck, a guest had its seat at once. A host that crashed then would have had no card to rejoin with, and been ranked last. It is the native side of the last part of [D11](D11-tab-host-and-feed-crashes.md).

## Cause

The guests were told by another thread as soon as the room had a card.

## Fix

The room withholds it until the host's disk has answered, or has had its 4 s.

## Tests

`a_host_gives_out_no_card_while_its_disk_may_yet_take_it` in `.ci/strangers`.

## Cost

A race starts later by the time that the guests' disks take, which used to pass beside the host's.
