# W27. Two inputs for one frame didn't void the race if their signer was out

**State:** fixed. **Found by:** a tester.

## How it showed
One of four was suspended for a slow line, signed two inputs for one frame, and came back. 10 of 10 real races finished, and it won one. Neither input had counted, so no ranking was changed. `check` excused it, and its page didn't say so.

## Cause
The search for forks starts from the roll's digest, which has no cell of a suspended seat. And nobody passes on a stream that all hear directly.

## Fix
A cell is *loose* if it did not count, dropped ones too, or came after its stream had skipped it. Every member, racing or not, keeps their claims and sends every other their prints (`inputs/loose.rs`). One who holds another cell answers with its claim, which makes the proof.
A proof is still two signed cells for one frame, so no honest key can be framed. No other rule reads loose cells, so they are no sign of life.

A link used to discard a datagram that was over 0.5 s older than its newest, since it can't tell that from a replay. But a replayed claim is as true as ever. So the claims of such a *stale* datagram are now taken as loose, and nothing else of it is read.
Anyone can replay datagrams, so stale ones have a ration of their own, and cost the link none of its usual one.

## What is left
No vote waits for sheets, so a fork of the last second may only convict its signer afterwards. Sheets wait while the uplink is full, for 15 s at most.

## Tests
The W27 rows of `crates/lab/tests/bugs/table.rs`. `crates/sync/src/node/tests/forks.rs` has the bounds on late claims.
It also has the two tests of stale datagrams. `two_cells_that_did_not_count_make_a_proof_and_one_cell_makes_none` in `crates/model/tests/roll.rs` is the model check.

## Cost
A new part, in version 6. For each seat that is out and sending, two sheets a second on each link: about 30 bytes each with a button, and 190 with a stick.
With three of eight 500 ms late, the most upload went from 369 to 368 kbit/s with buttons, and from 514 to 544 with sticks.
A late seat costs up to one signature check a frame, as a racing one does, and 15 s of its claims in memory.

## What failed
The first fix needed no new wire: every 8 beats each racer showed the next its newest claim of each suspended seat. That was a sample. It found none of 20 forks in a claim that was replaced at once, or that only a seat which was out saw,
and missed 2 of 10 that newer inputs followed at once. To show the claim to every member found no more, and cost 14 kbit/s.

To put those streams into the digest can't work: each peer skips other frames of them. To pass on every claim would cost 200 kbit/s with three sticks out.

At first a late claim could be of any frame. A tester had three liars of eight sign frames from before the race, and the honest seats' CPU went from 11% of a core to 24%: `a_late_claim_is_checked_only_for_frames_that_are_kept`.

A bound on memory then lost halves of proofs: [W820](W820-a-bound-on-memory-loses-half-a-proof.md).
