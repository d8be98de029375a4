# R47. Seats that restarted together split the vote on who comes in first

**State:** fixed. **Found by:** CI, on one seed of the row `restarts-between-two-standstills`.

## How it showed
Two seats restarted at once, and the others were paused 1.4 s later. The second had not been let in by then, and [X7](X-no-fix.md) kept it out for good.

## Cause
A request falls due when its seat's old stream has been still for Δ and a frame. For seats that die together that is a few milliseconds apart, and in another order at each peer. So the first round was split, which costs up to a second.

## Fix
In the first round, a peer that is due to propose an admission proposes the one that would go first, if that stream has been still for three quarters of the time (`policy/proposals.rs::about_to_go_before`).

## Tests
That row failed on 1 seed of 120, which is among its 20 in CI. It now fails on none. Since the seats are back sooner, 117 of those races have a result, where 30 had.

## Cost
While another seat is being let in, a live second launch can replace the first after a blip of 0.3 s, and not 0.4. A liar can split one more first round.
