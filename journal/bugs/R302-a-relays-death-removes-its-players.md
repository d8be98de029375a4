# R302. A relay's death has its players ranked last

**State:** open. **Found by:** a review.

## How it showed
A player raced through the relay alone, and the relay was killed. The player was removed. By reading, so is one behind a router that yields to no punch, `join --league` exits while its relay is down, and a relay that throttles can cost the result.

## Cause
A ticket names one relay, and a card one for each seat. To the others, a seat whose relay has died looks like one that has quit.

## What was done
No fix was tried. It takes a second relay in each ticket, card and call, which changes their form.

## Tests
`a_player_who_hides_outlasts_the_death_of_its_relay` in `.ci/strangers` is expected to fail. `throttled` in `.ci/nat` shows the warning about a relay that throttles.

## Cost
None.
