# D501. One stranger makes a spectator give up beside an honest feed

**State:** fixed. **Found by:** a tester.

## How it showed
The stranger answered slowly and referred on to itself. 3 of 3 spectators exited after 30 s, without having asked the link's other racer.

## Cause
`spectator/finder.rs` bounds a descent by its 16 steps, which can take longer than the spectator's hope lasts.

## Fix
A feed of the link is asked at least every 10 s, whatever a descent or a remembered spectator still offers. A bound on steps can't do that, since an honest step through an introducer is slow too.
Asking every root before any descent needs no time, but has each of a crowd ask every racer.

## Tests
`a_stranger_keeps_no_spectator_from_the_links_other_feed` in `crates/watch/tests/watch/results.rs`.

## Cost
A descent that takes over 10 s, as past seven dead spectators, is begun again.
