# L37. A proof that came after the finish cost the cheater nothing

**State:** fixed. **Found by:** a review.

## How it showed
Two inputs for one frame void no race if they meet only after the finish is ruled ([X6](X-no-fix.md), [W27](W27-a-fork-while-suspended.md)). The league had no route for such a proof. It gave a receipt for a record of a finished race, and dropped it, proof and all.

## Fix
`join` and `hand_in_saved` hand in any proof that lies beside the result. The league keeps one for each cheater, and any paper that proves a cheat counts as one. That key is fined, barred and has no win (`verdict.rs::blame`).
The race keeps its state and its order, and is not even judged again, so a race that an earlier release rated stays as it was.

## Options
- *Void the race.* A loser's friend could then undo any result, by signing a second input afterwards.
- *Put the cheater last.* That lifts everyone behind it by a place, and a throwaway key can do it for a friend.
- *Fine at once, even with no result.* That would fix the other players' forms before the race is rated. So a proof that comes first begins a hearing, as a record does.

## Tests
`crates/league/tests/service/proofs.rs`. `no_honest_key_can_be_framed` pairs an honest seat's inputs from two lives, two forked logs, two frames and two races, with altered ones and a liar's, under each of three logs.
`late_proof` in `tools/league/cases.py` has the real `join` hand one in, and again after a restore that loses only the proof.

## Cost
One more route. A proof is at most as long as a result, and a race keeps one for each seat.
