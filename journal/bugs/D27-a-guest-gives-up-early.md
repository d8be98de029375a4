# D27. A guest gives up on its host after 6 s, and not 15

**State:** fixed. **Found by:** a tester.

## How it showed

A host crashed as it gave out the card, and was back in 9 s. One guest's copy had been lost. That guest ended with "the host can't be reached" three seconds later, and was ranked last.

## Cause

It made one handshake, which QUIC repeats ever more seldom, and ends after 6 s.

## Fix

It begins another every 2 s, until one gets through or the 15 s are over.

## Tests

`a_guest_outwaits_a_host_that_is_away_for_longer_than_a_handshake` in `.ci/strangers`. In the case above, run again, the guest had its seat a second after the host was back.

## Cost

A guest with the ticket of a lobby that has closed is told after the stated 15 s.
