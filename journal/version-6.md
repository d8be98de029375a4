# Version 6 reads version 5 with its own code

## The problem
[W46](bugs/W46-a-liar-keeps-an-absent-seat.md) and [W47](bugs/W47-leavers-outvote-the-rest.md) change one step of the roll, and other fixes change what is sent. So there is a new version,
and all that version 5 stored must still mean what it did.

## The options

| | for | against |
|---|---|---|
| Freeze version 5, as 3 and 4 are | No later change can reach it | The frozen crate has eight seats and other rulings, so it would be a third copy of nearly every rule. The league reads the logs of version 5 in live types (`verdict/alone.rs`, `copies.rs`), and would have judged them by an empty log |
| **Chosen:** the version is a parameter of the live code | No stored type changes. The two differ in the number that is signed, and in one branch of the roll | Whoever changes a rule must keep the old one by hand. Only the fixtures and a test of that branch hold it to that |

The first version to change a stored type has to freeze 5 and 6 together.

## What was easy to miss
- "Is it old?" was asked as "was it read by the frozen crate?". A peer would have enacted a saved log of version 5, and passed it to peers of version 6.
- Two results of versions 5 and 6 would have named every signer of their two starts as having voted twice.
- `rulings.json` names no version. It takes that of its replay.
- A peer of version 5 greets nobody unasked, and its datagrams are encrypted. So the greeter opens them with that version's key.

## How it was checked
Besides the fixtures, `5b4cea25` simulated 90 races with quitters, leavers and forks. `replay` of both versions printed the same for each.
