# L5. A rival's receipt passed for yours, an old call for a new one, and the saved receipt was unsigned

**State:** fixed. **Found by:** a tester.

## How it showed
Someone on the path swallowed a player's record, and answered with the rival's receipt. `join` never sent it again, and the leader was placed last and fined.
A call of long ago, replayed, was raced. And the receipt on the disk had no signature, so it proved nothing.

## Cause
A receipt named only the race. The client did not look for its own life in a call. It saved what a receipt said, and went by the files' times to tell which paper that was for.

## Fix
A receipt names its paper, by the hash of the text that the paper's seats signed. The client checks that, saves the receipt with its signature, and takes a paper for confirmed only
if such a receipt lies beside it. `Client::queue` refuses a call that does not name the entry's life.

## Tests
`a_rivals_receipt_passes_neither_on_the_path_nor_on_the_disk` in `crates/league/tests/service/keeping.rs`, `an_old_call_does_not_pass_for_a_new_one` in `queue.rs`,
and with the real `join`, `rivals_receipt` in `tools/league/cases.py`.

## Cost
A receipt has two more fields, and `result.receipt.json` is now `{"text", "signature"}`. Each paper with an old receipt is handed in once more. The client takes no receipt from a league of `a830270`.
