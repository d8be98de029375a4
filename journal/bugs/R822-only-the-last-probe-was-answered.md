# R822. A seat that wrote from several ports was followed only by luck

**State:** fixed, and never released. **Found by:** a tester.

## How it showed
A seat 133 ms away came back from a cut through four new ports at once. It raced again after up to 13 s, where the last release took under 1 s.

## Cause
[D308](D308-a-forged-source-aims-the-uplinks.md)'s fix kept one token for each seat, and replaced it every 50 ms if the source had changed. An answer took 266 ms.

## Fix
The last 64 tokens are kept, and an answer to any of them counts unless a later one has come.

## Tests
`an_answer_counts_though_other_ports_have_been_asked_since_and_an_older_one_then_does_not` in `crates/net/src/udp/probe/tests.rs`.

## Cost
None.
