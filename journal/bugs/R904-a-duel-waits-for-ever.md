# R904. An honest duel had no result after both games were wrong for a moment

**State:** fixed. **Found by:** a tester.

## How it showed
One duellist's physics was wrong for 2 s, and a bit of the other's state flipped meanwhile. Both stopped at frame 389 and gave up a minute later, in 12 of 12 real races. Version 5 had a result.

## Cause
The fix of [W24](W24-a-glitch-that-nobody-contradicts.md) in a duel. Each rerun showed its own state wrong, so each kept back its vote, and would repair once the certificate was 90 frames overdue.
But the checkpoint before had no certificate, and a duel then stops 60 frames at most past this one. So the wait never ended.

## Fix
A duel that is held at its last checkpoint repairs at once, as a lone player does (`policy/diagnosis.rs::refuted_at`). That only goes back sooner to a state that is certified, and signs nothing new.

## Tests
The row `a-duel-waits-for-ever`.

## Cost
None.
