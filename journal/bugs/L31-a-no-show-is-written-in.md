# L31. The last key could have a no-show rated last

**State:** fixed. **Found by:** a tester.

## How it showed
One of four never came, and was removed. Two left. The last ruled that the no-show was let in, and the league rated that last, from 25.0 to 17.1.

## Cause
The league took every admission in a log for proof that its seat came. A log is checked only for its quorums, and one key can be a quorum.

## Fix
A seat that the log removed before it had any term is a no-show, whatever follows (`Particulars::no_shows`). The result itself still verifies, and names that life.

## Tests
`the_last_key_cannot_have_a_no_show_rated_by_letting_it_in` in `crates/league/tests/service/counting.rs`.

## Cost
The log of each result is read once more.
