# D1090. After a glitch at the finish, only the wrong state may be saved

**State:** open. **Found by:** a tester, in the last record of the promises.

## How it showed
Among four, one seat had a glitch just before the finish, and another died at the line. The repair and the result were right, but `diverged-F.certified` was missing, in 3 of 3, and in none of 3 without the death. The last release does the same.

## Cause
By reading: the last frame gets no certificate, which `policy/diagnosis.rs::right_state` needs. The right state can be had by replaying the race.

## What was done
Nothing. It was found too late for a change to go through the gate.

## Tests
None.

## Cost
None.
