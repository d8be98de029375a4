# D53. `watch --result` on a stuck disk never showed the verdict, and only SIGKILL ended it

**State:** fixed. **Found by:** a tester.

## How it showed
As in the title, on a disk whose sync never returned.

## Cause
It saved on its only thread, with no limit.

## Fix
The disk has 10 s. Then the verdict is shown, and it ends with an error.

## Tests
`a_spectator_whose_disk_is_stuck_shows_the_result_and_ends` in `.ci/strangers`.

## Cost
A disk that needs longer does not get the result. Those whom it feeds wait for as long as the disk.
