# R80. A sleeper that quits as it wakes denies the result

**State:** fixed. **Found by:** the search.

## How it showed
Two of three slept for nearly a minute, and the later one quit as it woke. There was no result in 48 of 48.

## Cause
It drops its state, and as a spare leaver asks for none, so it signs nothing. Only a signed leave or a word clears it of having given up.

## What was done
A leaver that may be taken to have given up asks for a snapshot (`policy/sending.rs::situation`). Heeding its reported leave gave as many results in the simulator, but a report is unsigned, and reaches only those who hear it.

## Tests
The R80 rows of `crates/lab/tests/bugs/table.rs`. That of three failed on 20 seeds of 20, and now on none.

## Cost
The rest hear of that leave a fetch later.
