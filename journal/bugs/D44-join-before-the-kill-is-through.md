# D44. `kill -9` and then `join` at once was told that the race had started without it

**State:** fixed in part: for a machine with one lost seat, once its card is stored. **Found by:** a tester.

## How it showed
The new process took a new key, and was refused.

## Cause
It tried the lock of each seat's folder once, and a process that has been killed holds its lock for a moment more.

## Fix
If folders of a running race are there and all are locked, it tries them for 4 s. It does not wait if one of them is free, or if the dying process had no card yet. It then has to be run again.

## Tests
`a_guest_waits_for_its_last_process_to_die` in `.ci/strangers`.

## Cost
A second player on the machine of one who is racing is told 4 s later that the race has started.
