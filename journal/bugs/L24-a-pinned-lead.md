# L24. A member that stopped driving pinned the standings of an abandoned race

**State:** fixed. **Found by:** a review, and a tester.

## How it showed
- One quitter stops driving and stays heard, while its friends race on. If they then lose, they quit, and show the certificate from its last input. That was rated, though it was 48 s old. It can also sign a later input afterwards, and so choose any standings since.
- Two quitters of four did not even have to stop. One had a new process admitted, and then signed an input in that term for an early frame. The earlier standings were rated in 5 of 5 real races in which they differed.

## Cause
The rule of [L13](L13-fined-for-outwaiting-a-pause.md) took any member whose inputs end for one that had given up, and believed any input that it had signed. No honest record has one of a process that never raced.

## Fix
From version 5 a certificate says whether it is fair, so the league takes the newest and looks at no inputs. The rest of this page is the rule for races of version 4.

Half of the members can deny a result, so among more than half one is honest (`verdict.rs::newest`).
- A certificate counts if more than half show it or a later one, since no honest record has one from after a player gave up. That stops two quitters of five, and three of seven, once the others' records are in.
- The last input of a process that was admitted after the start counts only if more than half show an input of that process.

## What failed
Four of eight can still pin the standings. Their records are just those of four honest seats of which one gave up, and the honest records just those of four cheaters who raced on with the fifth seat's votes.
Cheaters can bring that about: they hold the race up for a minute, and go on once the first honest player has gone. So whatever the league makes of the one, it makes of the other.
- To let half be enough passes the test, and lets half have one who gave up rated last from any position.
- To rate nobody if the two halves are far apart lets half erase any defeat: one stops driving, and the rest quit some seconds later. The pin at least needs a lead.
- To rate nobody by standings that are old is the same, and lets one cheater do it too after a pause.
- To ask for the suspension in the log fails, since half can keep it from being recorded.

So the mend had to be in the race: honest seats sign the fair bit only while nobody can have given up.

## Tests
In `crates/league/tests/service/abandoned.rs`: `a_minority_cannot_pin_a_lead_by_having_one_of_it_stop_driving`, `nor_does_an_input_of_that_process_which_only_the_quitters_show` and `the_last_input_of_a_restarted_player_counts_if_most_seats_show_it`.
`nor_can_half_of_the_seats` is the case that version 4 failed.

## Cost
In version 4, a player who restarted or came late, and then gave up, is safe from a cheater's late certificate only once most seats' records are in. One honest record was enough.
