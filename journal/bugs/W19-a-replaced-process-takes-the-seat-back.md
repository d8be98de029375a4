# W19. A process that had been replaced took the seat back

**State:** fixed, unless the second launch is still heard after it has been admitted. **Found by:** a tester, and a review.

## How it showed
A player was paused, launched again, and raced on. The old process woke. At the new one's first blip the log admitted the old one again, and closing that ranked the player last.

## Cause
Any process that was not admitted asked for the next term, and a request was granted whenever the seat's stream stopped, however old it was.

## Fix
A process that has had a term does not ask again while its successor is heard. It ends with `Obstacle::Replaced`. A request is proposed only while its maker is heard, so that one which has died since puts no live process out.

That still took a request which had just come for one which had just been made. A liar could hold back that of a second launch, long closed, and end the first process with it at its next blip, or at any time as a round's leader.
Now every voter needs a sign of life that can't be held back. It hears that life in place of the stream, or more voters do than can be liars. Or else the new process has signed a `Presence` with a log in which its seat is already out, and the seat has not raced since.

On one machine a second launch is now [kept out by a lock](../seat-lock.md) before it sends anything. These rules hold wherever that does not.

No voter can refuse a launch that dies between its request and the ruling. So the replaced process now sees whether its successor lives (`policy/succession.rs`). It falls silent, since two processes of a seat take each other's place on every link.
If the successor lives, the members write to that one, or report hearing it, and the first ends at once. If for half a window they write to the first and hear nobody, it asks again.

| option | why not, or why |
|---|---|
| Ask again if the successor signs nothing | One that fetches a big snapshot signs nothing for over 8 s. |
| Go on talking while it waits | Each datagram starts the successor's links afresh, and the members then report hearing nobody. |
| Come back as a new life | Every part of the node would have to be made anew beside a game that runs on. |
| **Listen, and come back as the same life** | It still knows all that it has signed. Like a new one it must pass its successor's word, and no halt from before may count. |

## Tests
`a_process_that_was_replaced_ends_and_does_not_ask_for_the_seat_back` and `the_request_of_a_process_that_has_died_since_puts_no_live_one_out` in `crates/sync/src/node/tests/ending.rs`.
`a_request_that_a_liar_has_held_back_puts_no_live_process_out` and the three after it there show the second fix. They show what is proposed and accepted, and no whole race.
`a_second_launch_that_died_while_its_seat_was_out_puts_no_live_process_out` is expected to fail, and so is `a_second_launch_that_was_closed_in_a_blip_puts_no_live_process_out`: the first process is still put out, for half a window.
`crates/sync/tests/session/succession.rs` has whole races in which it comes back, and in which it leaves alone a successor that races, has a blip of 4 s, or waits 10 s for a snapshot.

## Cost
If the new process dies after the old one has ended, the player has to launch a third. The old one signs a record of abandonment, which the result overrides.
A second launch beside a process that still races gets the seat at that one's first blip. The later launch wins, and the earlier says so.
A new process that few of the others hear is let in only after its seat's suspension is in the log, and its next `Presence` has come, up to 375 ms later. A liar that has stopped racing can spoil one more round of a vote.

## What failed
Another tester closed such a second launch at once. It stayed on as a leaver, got the seat at a blip, and the player was ranked last. A leaver that is not admitted now goes after 2 s if the log has its seat as racing
(`a_second_launch_that_is_closed_does_not_stay_beside_a_process_that_races`). A first life that wakes to find another in its seat counts as replaced too.

A third tester stopped the first process for 0.6 s within those 2 s, and the player was ranked last in 16 races of 16. Such a leaver now goes at once, unless its log is behind. It does not linger either.
The same script, with a stop of 0.6 s or 3 s from 0 to 2 s after the close, then removed nobody in 40 races. The tests are `a_second_launch_that_is_closed_goes_at_once_unless_its_log_is_behind` and `a_second_launch_that_is_closed_does_not_linger`.
At first it still lingered, and voters proposed no process that said it had ended. That also foiled the liar of the smothered forks before it came to its fork, so five tests showed nothing. The rule went, and the tests are as they were.

A fourth tester found that a true restart went at once too, since the log still has a crashed seat as racing. One who left a held-up race then had no record (15 of 15), and a leave counted as a crash, so that one more cost the result (6 of 6).
It now goes at once only if the others report new inputs of its seat (`ending.rs::is_seat_driven`). The test is `a_restart_that_is_closed_stays_though_the_log_has_its_seat_as_racing`.
The cost: a closed second launch stays for its 2 s again in a race that stands still, or if too little gets through to it. A cheater can make a restart that is closed at once go as a crash.
At first any newer input counted, but a suspended seat's stream moves on by itself, and 9 of 9 such leaves still cost the result.
Two processes of a seat also take each other's place on every link, so the second may hear nothing of the start until the first has a blip. It then asked and went in one tick, and its request ranked the player last in 30 races of 320.
One that is closed before it has asked now asks only once the log has its seat as out (`a_launch_that_is_closed_before_it_has_asked_asks_only_once_its_seat_is_out`).
At first it waited for 2 s in any case. In the two worst set-ups that took the loss from 17 races of 48 to 3 of 96, but a fifth tester had another seat die in those 2 s, and there was no result in 10 of 10.
As it is now, that tester's stop of 0.6 s removed nobody in 144 races. A stop of 1.5 s puts the seat out, and did in 31 of 72 on an overloaded machine, where it was 15 of 72 while every such leaver went at once.
The cost: if you crash, launch again at once and close that within a round trip, you count as crashed for half a second longer, or over a second on an overloaded machine. One more death in that time cost four their result in 4 of 4 races, where it was 2 of 5, and you may have no record.
`a_restart_that_is_closed_at_once_offers_its_vote_at_once` is expected to fail. The fix was kept, since the old bug ranked a racing player last.
The same tester had the first process stop up to 0.35 s before the close, and the closed one got the seat in 12 of 12. A voter counts a process as heard for 0.4 s. The voters' rule that went was meant to shorten that, and no rule can end it: see below.

Going by a `Presence`'s `due` would not do: a liar that is a new process's only link can tell it any frame. To demand only that a voter hears the life lets a liar show one to each leader alone, and so block every ruling. So later leaders put such an admission last.
When the first leader did too, `restarts-between-two-standstills` left two seats out on 2 seeds of 40.

At first a process that had asked again still ended as soon as its successor was heard. A tester had the successor come back just then: the request was granted, and both ended, in 6 of 6. It now falls silent and stays (`one_of_them_races_on_if_the_successor_is_back_just_as_the_first_asks`). In 17 real races nobody was then removed. In 5 of them both processes listened, and the seat raced again only after 6 to 7 s (`the_seat_then_races_again_within_five_seconds` is expected to fail).

What is left: a second launch that is heard after its admission is the player's process. If it dies then, that is a crash, and if it was closed politely, a leave. And one liar that reports hearing a dead successor makes the first process end, as it did before.

## Why no voter can refuse
Take two runs in which a seat's stream stops, and a new life with its key asks for the next term.

| | the first process | the second | what is owed |
|---|---|---|---|
| A | has crashed | stays | an admission within 1.5 s, or [restarts in turn](../restarts-in-turn.md) cost the result |
| B | is in a blip | is closed or dies just before the ruling | none |

Every voter gets the same datagrams at the same times in both, until it has precommitted. So a rule that admits in A admits in B. A longer wait only moves the moment, and a lock can't span machines that share nothing.
Once the ruling is made the first process must not sign, since *one life votes*. The two tests that are expected to fail are run B, and it takes the player's own key.
