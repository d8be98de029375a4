<<<<<<< HEAD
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
||||||| bd98d02d (Put the tree back to 5b4cea25)
=======
# R80. A sleeper that quit as it woke denied the result

**State:** fixed. **Found by:** the search.

## How it showed
Two of three slept for nearly a minute, and the later one quit as it woke. The other two raced to the end, and had no result in 48 of 48.

## Cause
After a long standstill nobody times out a seat that may have given up, until that seat reports having decided its own removal. For that the sleeper needed a snapshot.
But a leaver asks for none while the rest are a quorum without it, since a report can say only one of the two things.

## What was done
A leaver that may be taken to have given up asks for one (`policy/sending.rs::situation`). There is a result in 48 of 48.

## Tests
R80 in `crates/lab/tests/bugs/table.rs`.
>>>>>>> parent of bd98d02d (Put the tree back to 5b4cea25)

## Cost
The rest hear of that leave a fetch later.
