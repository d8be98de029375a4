# W504. A finished result verified with a made-up proof in it

**State:** fixed. **Found by:** a tester.

## How it showed
A feed with no key added an unsigned proof against an honest seat. `verify` said valid. A spectator passed it on, and was shunned for its length. The ranking stayed true.

## Cause
`proof` was looked at only in a void, and no signature covers it.

## What was done
Any proof in a result must verify. Results of versions 3 and 4 are still judged by their own rules, which ignore the proof of a finish. No feed or peer passes those on.

## Tests
`a_finish_with_a_made_up_proof_is_invalid` in `crates/protocol/src/protocol/result/tests.rs`.

## Cost
None. No peer ever saved a finish with a proof.
