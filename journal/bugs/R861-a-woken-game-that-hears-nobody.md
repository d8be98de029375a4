# R861. A woken game that never heard of its successor marked the race over

**State:** fixed. **Found by:** a tester.

## How it showed
A guest by the link, or one who hid, froze and launched again. The old game woke, heard nobody, and after a minute wrote `over` into their folder. The second then crashed, `join` waited for the next race, and the player was removed, in 4 of 4.

## Cause
[R661](R661-a-woken-game-ends-the-race.md) took it that a replaced process is told so. But its successor may have all of the seat's links.

## Fix
A process that a launch has passed over during a race, by the key's lock, and that has no result, counts as replaced (`crates/online/src/race.rs`). That holds if its player closes it too, and in a league.

The tester also closed the old game, which then stayed as a leaver that nobody heard, with the folder, and kept the third `join` out, in 6 of 7.
A leaver that is held up while such a launch races in its seat now ends at once, as replaced, in every binding (`Player::give_way`). The launch says that it has raced by the length of its lock's file.

## What failed
At first any such launch would do. In a duel none is ever let in, and a tester closed the first game in a blip of 3 s: it gave way, and the rival had no result, in 2 of 2.

## Tests
`nor_does_one_that_never_hears_of_that_launch` and `one_that_is_closed_with_nobody_to_hear_it_makes_way_for_the_next_launch` in `.ci/strangers`.
`a_duellist_does_not_give_way_to_a_launch_that_was_never_let_in` in `crates/net/tests/leaving.rs`.

## Cost
If the first process keeps the seat after all and ends with no result, it goes on to no next race, and the next `join` looks for that race first. A leaver that ends at once may have no record of abandonment. With no folder for locks the bug is as it was.
