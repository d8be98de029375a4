# W206. Among three, one glitch and one cheater gave the wrong winner

**State:** fixed. **Found by:** a tester.

## How it showed
A bit flipped in seat 0 just before the line, so that seat 2 won in its game. Seat 2 left at the line, and voted as seat 0 did. The result verified, and `replay` rejected it, in 4 of 4.

## Cause
The record of a removal fixes that seat's place. Checkpoints and the finish waited for a state that is [borne out](W24-a-glitch-that-nobody-contradicts.md), and this vote did not.

## What was done
Among three, a voter needs that place to follow from a checkpoint that is borne out, with no repair due (`policy/proposals.rs::is_place_borne_out`).

| option | why not, or why |
|---|---|
| Wait until some later checkpoint is borne out, and vote by the present state | A bit can flip after that checkpoint. So the node keeps who had crossed at each. |
| Wait only once someone has crossed the line | The glitch may be what hides the crossing. |
| Always wait for the next checkpoint | Every leave among three would take up to an interval longer. |
| **That, but a leave before anyone has crossed goes by a checkpoint up to 240 frames older** | An honest leaver that has crossed stays for that long, so that checkpoint has its crossing. |

## What is left
The leaver's own glitch could hide every crossing, so for its own vote it waits for the next checkpoint. A finisher that leaves before its run-out can still be recorded with no place if the one honest voter's state hides that crossing too. That costs only the leaver. A duel is as [W24](W24-a-glitch-that-nobody-contradicts.md) left it.

## Tests
The W206 row of `crates/lab/tests/bugs/table.rs` failed on 4 seeds of 20, the first among them, and now on none. `among_three_a_leaver_votes_for_its_own_removal_only_by_a_state_that_is_borne_out` in `crates/sync/src/node/tests/proposals.rs` has the leaver's own vote.

## Cost
Among three, a seat that leaves after someone has crossed the line stays until the next checkpoint, or the finish, and a rerun. So does one whose own vote the record needs, and if the race stands still before that, it waits like any needed leaver.
