# C513. The audit flagged a latecomer's vote

**State:** fixed. **Found by:** a tester.

## How it showed
On a starved machine, where three seats missed the start.

## Cause
It let only a life that has a term vote on a ruling. The roster's first life may too.

## What was done
It allows that life's votes on rulings, before its seat's first term.

## Tests
The audit's self-test passes such a vote, and catches a latecomer's checkpoint vote and another life's vote.

## Cost
None.
