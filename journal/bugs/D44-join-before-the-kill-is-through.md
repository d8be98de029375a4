# D44. `kill -9` and then `join` at once was told that the race had started without it

**State:** fixed, but for two lost seats of one name. **Found by:** a tester.

## How it showed
The new process took a new key, and was refused.

## Cause
It tried the lock of each seat's folder once, and a process that has been killed holds its lock for a moment more.

## Fix
If folders of a running race are there and all that were lately written to are locked, it tries them for 4 s.
If the dying process had no card yet, it can't wait at first, or every second player on a machine would wait for the first. So it knocks with a new key. Only if the race has then started without it does it
try the folders with no card that it passed over, for 4 s, and knock again with the key of one that comes free.

Of two seats that one machine lost within 13 s, or before they had a card, it takes the one that was last given the same `--name`. With no `--name` it takes the one that was given none either. If both had names, and died within 8 s of each other or have no race on, it takes neither and asks for the name.
Two seats of one name can't be told apart, and the one that wrote last is taken. [D85](D85-a-seat-under-another-name.md) mends what this missed.

## Tests
`a_guest_waits_for_its_last_process_to_die`, `a_guest_waits_for_a_last_process_that_had_no_card` and `a_second_player_on_a_machine_takes_no_seat_that_is_in_use` in `.ci/strangers`.
Also `two_seats_that_one_machine_lost_are_told_apart_by_name` and `so_are_two_that_had_no_card_yet`. `with_no_name_neither_is_taken_and_the_player_is_asked` and `nor_is_either_if_they_had_no_card_yet` replace a test that demanded a right guess, which nothing could make.
`two_lost_seats_of_one_name_are_told_apart` in `crates/online` is expected to fail. Both launches give the same words on the same disk, so that has no fix.

## Cost
A second player on the machine of one who is racing is told 4 s later that the race has started, or 8 s if a third there has no card. One who is asked for its name must run `join` again in time.

## What failed
The first fix waited only if no folder was free, and so took the seat of a player who had died earlier on that machine.

The second waited again for the racing folders too. So the latecomer of `offline` in `.ci/nat` used up 8 s of a race of 12, and on a loaded machine the restart after that came too late, in 3 of 7 runs.
That test is unchanged. `a_guest_that_is_refused_waits_again_only_for_processes_that_had_no_card` in `crates/online` shows the mend.

The third asked for a name only among seats with a card, and its test had moved to that case. A tester found the other still open.
