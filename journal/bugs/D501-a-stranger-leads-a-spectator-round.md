# D501. One stranger makes a spectator give up beside an honest feed

**State:** open. **Found by:** a tester.

## How it showed
The stranger answered slowly and referred on to itself. 3 of 3 spectators exited after 30 s, without having asked the link's other racer.

## Cause
`spectator/finder.rs` bounds a descent by its 16 steps, which can take longer than the spectator's hope lasts.

## What was done
No fix was tried. It could ask every root before it gives up.

## Tests
`a_stranger_keeps_no_spectator_from_the_links_other_feed` in `crates/watch/tests/watch/known_issues.rs` is expected to fail.

## Cost
None.
