# R302. A relay's death has its players ranked last

**State:** fixed wherever there is a second relay, as there is by default. **Found by:** a review.

## How it showed
A player raced through the relay alone, and the relay was killed. The player was removed. By reading, so is one behind a router that yields to no punch, `join --league` exits while its relay is down, and a relay that throttles can cost the result.

## Cause
A ticket names one relay, and a card one for each seat. To the others, a seat whose relay has died looks like one that has quit.

## Fix
A node has a spare relay: another public one, or that of `--spare-relay`. A silent link takes a [detour](../detours.md) through it. `join --league` no longer waits for its relay before it rejoins.

## What is left
With `--relay` and no spare, a player who can be reached only through that relay has no way at all, and no other server may be contacted unasked. To the rest it is as if it had quit, and a quitter must be last.
A lobby still needs the first relay. A relay that throttles is not silent, and so is not left.

## Tests
`a_player_who_hides_outlasts_the_death_of_its_relay` and `a_spare_relay_that_is_not_trusted_learns_no_address` in `.ci/strangers`. The first one's old body is now
`a_player_who_hides_outlasts_the_death_of_its_only_relay`, which is expected to fail. The public relays were not tried.

## Cost
[That of detours](../detours.md#what-it-costs). A ticket with a spare is about 65 letters longer.
