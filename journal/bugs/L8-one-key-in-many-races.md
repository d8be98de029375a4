# L8. One key was called to any number of races, dodged for free, or stopped every race from one address

**State:** fixed, but for what free keys can do, and for a race that runs over its time. **Found by:** a tester.

## How it showed
One key was in 20 of 20 duels at once. A dodger was called to another race at once, and its score did not move. One address with fresh keys left each of 16 honest players the only one in its race.
And eight keys that met only one another won 40 races in 5 s, and the first rank.

## Cause
A new life took the place of a ticket that had been called. And keys are free.

## Fix
- A key that has been called waits until its race has a result, or is past its likely end. So a dodger waits for the whole race, and is then barred.
- The players of one address get no more seats of a stranger's race than it can spare: three of eight (`matching.rs::is_fair`). They may still race among themselves.
- A ticket lapses at once if its request is hung up on, so a process that dies in the queue is not called.

## What failed
At first a key was held only until the start, and so got a new race every 9 s. Two ways to let the players of a race that is called off go sooner failed on paper. A player's own word
for that is what a liar gives too. And a racer's proof of the start does not come while the league is down, as it may be.

A bar was looked at only as a request came in. A tester had a cheater called though it was barred, 15 of 15 times if it was in the queue already. Matching now looks too:
`one_who_is_barred_while_it_waits_is_not_called`. And a request that a paused copy had held put a player back who had left, and had it barred. Leaving now puts a mark
in the ticket's place, which only a request that was signed later replaces: `nor_is_it_for_a_request_from_before_it_left`.

## What has no fix
- **A race can run over its time**, and its players are then let go. The league never sees a race, and one that was called off leaves no proof. Any limit can be outlasted, and with none those players would never race again.
- **Dodging costs no score.** A dodger can't be told from a player who crashed, or whom five liars left out. It would be a fine without proof.
- **Two addresses can still fill the queue**, since they look like two households. So can one in duels, where no seat can be spared, or once a player has waited for `--patience`:
  or else a household and a stranger would never meet.

**Farming has no fix without accounts.** All that the league gets from eight keys of one person, it could get from eight friends: the same entries, the same wait, and a result that a quorum signed.
A rule that rates the friends rates the farmer. Limits on time or on addresses only slow it. The README and the threat model say so.

## Tests
In `crates/league/tests/service/queue.rs`: `a_key_is_not_called_again_while_its_race_is_starting`, `a_key_is_not_called_again_while_its_race_runs`, `the_ticket_of_a_process_that_dies_in_the_queue_lapses_at_once` and `one_address_cannot_keep_the_race_of_strangers_from_starting`.
Five tests in `known_issues.rs` there are expected to fail: one for each point above, one for farming, and one for the dead process below.

## Cost
The players of a race that is called off wait until 72 s after the call, by default, and not 21 s. One who leaves a race waits for its end. Four or more behind one address meet strangers only
after those have waited for `--patience`. The busy players of `skidline league load` race about once a second, and not four times.

A player whose machine loses power or its line, or who dies just between two requests, hangs up on nothing. Its dead life can be called for up to 5 s. The new life then waits until that race has a result, or for 72 s. The test shows the call, and the wait is by reading.
To let go of a key that was never handed its call would not be safe: the note of a handout is written after the answer, and may be lost, and a rival can pass the roster on.
