# D1040. A takeover of a data folder failed when another taker's move ended late

**State:** fixed, but for a move that the system holds up for a whole takeover. **Found by:** the gate's tests, run again and again.

## How it showed
`races_that_use_one_folder_all_at_once_lose_no_file` failed in 26 of 300 runs, with "No such file or directory". A peer would have begun again at its first write, so no file was lost.

## Cause
A taker began again only if its own door had been shut ([D320](D320-a-slow-disk-loses-a-paper.md)). That assumed that shutting a door stops its taker at once.
But a rename whose paths the system has looked up goes on. `strace` showed one end just after its door was removed, and take `race.json` from under the next taker.

## Fix
A taker that misses any file begins again. It also looks for the label in `earlier-N/` before it looks at the top. In the other order, one that was on its way was seen twice, and parted from its race's files.

## What is left
No signal stops a process within a rename. A thread that got no core there, for all of another's takeover and first save, could still move that race's file aside, over its own race's copy.

## Tests
`a_move_that_was_under_way_as_its_door_was_shut_may_end_at_any_moment` in `crates/net/src/tenancy/interleavings.rs` ends that move after every look at the disk. It fails without either half of the fix.

## Cost
None.
