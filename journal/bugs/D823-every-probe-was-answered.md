# D823. Every probe was answered

**State:** fixed, and never released. **Found by:** a review.

## How it showed
By reading, and then in a test: 200 probes from a stranger got 200 answers. So a flood that a downlink hardly notices could fill a racer's uplink, or be sent on to a forged address.

## Cause
[D308](D308-a-forged-source-aims-the-uplinks.md)'s probes were held to a rate where they are sent, and not where they are answered. They need no key.

## Fix
Each seat's known addresses get 20 answers a second, and all other addresses together as many. One ration for all would let a stranger keep a seat that has moved from being followed.

## What is left
Whoever can forge a rival's address, and knows where a seat has just moved to, can use up that rival's ration. It can as well flood that line ([X9](X-no-fix.md)).

## Tests
`a_flood_of_probes_gets_few_answers_and_takes_none_of_a_rivals` in `crates/net/tests/udp.rs`.

## Cost
None.
