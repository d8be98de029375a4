# L328. The league matches players across the world

**State:** fixed. No pair is over 110 ms apart unless both have agreed: see [near races](../near-races.md). **Found by:** a review.

## How it showed, and its cause
A player with no flags names no delays, and a long wait outweighs any that are named. In a model, 56% of races were over 133 ms.

## What was tried
Nothing. The client should time the relays, and matching needs a ceiling.

## Tests
`players_across_the_world_never_meet` in `crates/league/src/queue/matching/tests.rs` is expected to fail.
