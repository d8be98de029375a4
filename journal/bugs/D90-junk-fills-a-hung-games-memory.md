# D90. While a game hung, a stranger's junk filled its memory

**State:** fixed. **Found by:** a tester.

## How it showed
Two of four games of the C example hung for 46 s, while a socket with no key sent one of them 20,000 datagrams a second. That process grew from 5 MB to 740.

## Cause
Every datagram wakes the node for a turn, and each turn queued a feed for the game, with a full set of guesses. Only the game's thread emptied that queue. `skidline peer` and `race` had a queue of their own.

## Fix
`Feed::append` makes one feed of two. It keeps every cue in order, but for the guesses that the later feed replaces anyway. A `Player` keeps one unread feed and appends to it, and Bevy, C, `play` and `skidline-online` all use `Player`. The lab's racer joins its unread feeds too. The same case now takes 7 to 8 MB.

What a hung game must still be told, such as each frame's inputs, grows with the race's frames and not with datagrams. A browser's player keeps its list: its node shares the game's thread, and so hangs with it.

## Tests
`turns_that_the_game_misses_leave_one_bulletin` in `crates/net/src/player/tests.rs`, and the two in `crates/lab/src/racer/driver/tests.rs`, fail without the fix. `crates/sync/src/feed/tests.rs` checks the order of the cues.

## Cost
A `Player`'s two threads share a lock, which the game holds only to take the feed out. No format changes.
