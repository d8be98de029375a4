# D50. A spectator that was paused for over 30 s gave up as it woke

**State:** fixed. **Found by:** a tester.

## How it showed
It said that no honest feed answered, before it had asked one.

## Cause
It counted its own pause as its feed's silence.

## Fix
Of a gap between two ticks, only 2 s count.

## Tests
`a_spectators_own_pause_is_no_silence_of_its_feed` in `crates/watch/tests/watch/waits.rs`.

## Cost
A spectator that is seldom run, as in a hidden tab, takes longer to give up on a dead race.
