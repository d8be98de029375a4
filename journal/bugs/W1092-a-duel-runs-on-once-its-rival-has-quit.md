# W1092. A duel ran on for over 5 s with no certificate, once its rival had quit

**State:** open. **Found by:** a tester, in the last record of the promises.

## How it showed
One duellist's game hung, and its player quit. The other raced for 7.1 s past its last certificate, where P86 says 5. That was seen once, and the result was right.

## Cause
By reading: the stop applies only while two members remain. It guards against [a rival who rushes the race](W17-a-duel-is-rushed.md), and one that has gone can't.

## What was done
Nothing. It may be the promise's words that are too wide.

## Tests
None.

## Cost
None.
