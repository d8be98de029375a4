# L18. With a stuck disk `join --league` missed its race, and after a refusal it kept its papers

**State:** fixed. **Found by:** a tester.

## How it showed
- A player's old races took 30 s to open. It read its call 20 s late, and was barred as a no-show. With a stuck disk and no old races, it still missed the start.
- The accounts refused a player who had three saved results. It ended with one or two handed in, and did not say so.

## Cause
The outbox waited for the disk on the one thread that the queue needs too. Saving the call waited for 4 s, which is all that the rivals wait. And any error skipped the wait for the outbox.

## Fix
The outbox has a thread and connections of its own. The call is waited for for 1 s, and its write then goes on behind. An error ends the program only once the outbox is empty, or after 17 s.

## Tests
`players_stuck_disk`, `refused_player` and `late_paper` in `tools/league/cases.py`, and `a_stuck_disk_holds_the_call_for_less_than_the_rivals_wait` in `crates/ranked/src/folder/tests.rs`. The last was seen to fail with the wait of 4 s put back.

## Cost
One more thread. A disk that takes over a second to save the call gets a warning. An error can be shown 17 s late, if the league is down too.

## What failed
The outbox took its last look at a race when that was over. A tester's disk took 16 s to save the paper, and only the next `join` handed it in. A process now watches its own races until it ends.
