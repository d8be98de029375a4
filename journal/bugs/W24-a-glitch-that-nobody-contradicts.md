# W24. A glitch that nobody contradicts goes into the result

**State:** fixed, but for a liar among three. **Found by:** a tester.

## How it showed
One bit flipped in a duellist's state, and its rival left before the next checkpoint. The result verified, and `skidline replay` rejected it, in 2 of 2 real races. The same comes of a glitch at any time after the others have left.
Among four, of whom one left, a liar voted for the wrong state, and the sound seat loaded it.

## Cause
A glitch is found only by comparing states, and the quorum shrinks with the members. The last member's own vote is a certificate. Among three, it takes one liar more.

## Fix
The last member makes a [rerun](W15-one-glitch-and-a-liar.md) before each vote. To cover the liar as well, every race of three would have to simulate each frame twice, and its inputs would wait for that. That was not tried.

## Tests
The W24 rows of `crates/lab/tests/bugs/table.rs`. `a_liar_among_three_gets_no_glitch_into_the_result` in `crates/lab/tests/bugs/known_issues.rs` is expected to fail. `skidline check` passes such races.

## Cost
A player who is left alone simulates each frame twice.

## What failed
A tester broke the first form twice. The seat found its glitch and then waited for ever for a certificate, and the row passed because it demanded no result. And the finish went ahead after 1.5 s, with the rerun still going.
