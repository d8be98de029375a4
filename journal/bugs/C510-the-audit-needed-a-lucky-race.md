# C510. The audit's self-test needed a lucky race

**State:** fixed. **Found by:** the gate.

## How it showed
It failed with `StopIteration` in 2 of 6 runs.

## Cause
One spoiled record was made from a seat's second presence. A seat signs a second only if some member is slow to hear it.

## What was done
It makes that from a first presence, which every restarted seat signs. The check and the forged message are the same. 24 of 24 runs passed, 6 of them with no second presence.
A committed recording would take out all luck, but is 4 MB for each version of the protocol. Each proxy also has its own share of the processor now, as each peer has.

## Tests
`tools/audit/run` itself.

## Cost
None.
