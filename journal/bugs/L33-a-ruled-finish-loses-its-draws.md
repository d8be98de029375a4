# L33. A record of a finish was rated without its draws and teams

**State:** fixed. **Found by:** a tester.

## How it showed
The finish was ruled, and too few signed the result, so the league had only a record. Two who had drawn for first gained 18.4 and 13.2, and not 15.8 each. One of the winning team lost 18.4, and should have gained 1.4.

## Cause
The league took a record to have only an order of seats, as standings do. But its log has the whole finish.

## Fix
The draws and teams are read from the log of the record that counts (`verdict.rs::abandoned`). Teams count only as [they would in a result](L25-the-last-key-writes-the-teams.md). A proved cheater shares in neither.

## Tests
`a_record_of_a_finish_is_rated_with_its_draws_and_teams` in `crates/league/tests/service/abandoned.rs`.

## Cost
That record's log is read again whenever its race is rated.
