# R228. A leaver is let go on the strength of a seat that can't vote

**State:** fixed. **Found by:** a tester.

## How it showed
Of three, one restarted and heard nothing for 20 s, and another left. The two that were left could never admit the new process, in 5 of 5.

## Cause
After one and a half windows, `protocol/roll.rs` takes a seat that is merely heard for one that is there.

## What was done
The leaver knows who can vote, and signs that it is `Needed` until enough can. The roll then keeps it. See [the one rule for leaving](../when-a-leaver-may-go.md).
The search then found a seat that had just gone deaf, and still said that it could vote. So a voter must hear somebody too.

## Tests
The R228 rows of `crates/lab/tests/bugs/table.rs`. `leavers_take_no_quorum_with_them` in `crates/model/tests/roll.rs`, and the mutant `roll_alone_counts`.

## Cost
A new value of a mark, in version 6. Beside a seat with no vote, a leaver that is needed stays for up to a minute, and not 15 s.
