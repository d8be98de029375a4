# D20. With no relay, two players who have each restarted never link again

**State:** fixed. **Found by:** a tester.

## How it showed

Four players over iroh each restarted once, 6 s apart. They had 3, 2, 1 and 0 links, and nobody got a result.

## Cause

A card or a call has the addresses of the first processes, and each new process bound any port.

## Fix

A node's port follows from its key (`iroh/src/node.rs::usual_addresses`). If another program has it, or a paused process of the same seat, the node takes any, as before.

## Tests

`two_who_have_each_restarted_find_each_other_with_no_relay` in `.ci/strangers`.

## Cost

Whoever knows a key knows its likely port.
