# R309. Seats that are all back on new addresses never find each other

**State:** fixed for a seat that is back with its data folder, if a rival is still where it last heard it. **Found by:** a review.

## How it showed
Each of three restarted in turn on a new address. The last was never let in, in 6 of 6.

## Cause
A new process knew only the roster's addresses, and nobody was left at any of them.

## Fix
A peer notes in its data folder where it has followed a rival to (`crates/net/src/address_book.rs`). The next process tries there too, until it hears that rival. Such an address is [probed](D308-a-forged-source-aims-the-uplinks.md) like any other.
One race of three real peers that move in turn left the last one with no result before. Now all three have it.

## What is left
With an empty disk, or if all move at once, nobody knows where the new process is, and it knows where nobody is. No message can mend that. It takes a server, as the other transports have.

## What failed
The file was at first `addresses.json`, and written in place. A tester had it overwrite a user's file of that name, and another race's. Its name now has the race's tag, and it is replaced whole.

## Tests
`a_new_process_looks_for_a_rival_where_the_last_had_followed_it` in `crates/net/tests/folders.rs`.
The simulator's processes keep no addresses, as with an empty disk. So `seats_that_have_all_moved_find_one_another` in `crates/lab/tests/bugs/known_issues.rs` is still expected to fail.

## Cost
One small write for each move, which nothing waits for. The file stays after the race.
