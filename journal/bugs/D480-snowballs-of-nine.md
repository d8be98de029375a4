# D480. The Bevy example panicked with nine seats

**State:** fixed. **Found by:** a review.

## How it showed
A hit by seat 8 or later was out of bounds, and so was its name.

## Cause
Its scores, names and starting places were for eight.

## Fix
They are for `MAX_SEATS`.

## Tests
Its `the_game_is_deterministic` has twelve seats. The window is only compiled.

## Cost
Its state is longer, so it is another game than the last release's example: the two don't race together.
