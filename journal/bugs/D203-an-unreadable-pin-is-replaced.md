# D203. A pinned league key that could not be read was replaced by the server's

**State:** fixed. **Found by:** a review.

## How it showed
After one run as root, `join --league` trusted whichever league answered, and pinned that.

## Cause
Any error in reading the pin was taken for no pin.

## Fix
Only "there is no such file" means no pin. Any other answer, or a link to nothing, ends `join` unless `--league-key` is given. [papers](../papers.md) has the reader that all now share.

## Tests
`a_pin_that_cannot_be_read_is_not_replaced_by_whatever_answers` in `crates/ranked/src/folder/tests.rs`.

## Cost
`join --league` also ends if it can't list its races.
