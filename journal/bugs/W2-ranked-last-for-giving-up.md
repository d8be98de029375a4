# W2. A seat that never failed gave up, and was ranked last

**State:** fixed. **Found by:** a tester, and two reviews.

## How it showed
Five of eight were paused for 31 s. The other three gave up. The five woke, timed them out, and signed a result with those three last.
A quorum's sleep did the same, and so could a minority of liars, in four ways.

## Cause
Safety rested on the honest peers giving up *together*. Any limit on a private clock can be straddled, and a paused peer's clock left its pause out.

## Fix
Those who stay keep the promise, and not those who go. Resignations and the free rounds are deleted.
- A peer gives up by its own clock, and never before a minute, whatever its `quorum_wait`.
- Each peer keeps the longest that another can have waited, its own pauses and suspends included (`finish/lookback.rs`). From 57 s it votes for no time-out of a seat that it had heard and
  that has not raced since, nor for a finish while that seat is missing.
- Meanwhile it admits no new process, which would know nothing of this. One that comes sooner takes the wait over from the others' reports, in the place of a field that nobody read any more.
- A lobby waits afresh for each seat that comes.

[The argument](../../docs/argument.md#removals) has it in full. One who gives up in a lobby before the others have come at all still counts as a no-show. A roster with no first lives had one more hole:
seats that were launched for a fourth time just as the first comer gave up could start without it. Such rosters are [no longer raced](W1-a-race-is-run-twice.md).

## Tests
The W2 rows of `crates/lab/tests/bugs/table.rs`; [races.md](races.md) has their counts before and after. In `crates/sync/src/node/tests/ending.rs`: `no_setting_makes_a_peer_give_up_sooner_than_the_others_allow_for`,
`a_patient_peer_allows_for_one_with_the_usual_patience`, `a_lobby_is_given_up_no_sooner_than_a_minute_after_the_last_seat_came`,
`a_new_process_takes_over_a_wait_that_more_report_than_can_be_liars` and `no_new_process_is_admitted_while_a_seat_that_may_have_given_up_is_missing`.
So is `a_liar_holds_a_lobby_with_no_more_than_one_life`.

## Cost
Giving up takes 60 s, and not 30 to 35. A `quorum_wait` under a minute is refused. A seat that really dies in a standstill of 42 s or more costs the rest their result
([X7](X-no-fix.md)), and so can one that dies near a long jump of several clocks. While such a seat is missing, a record of abandonment has older standings than its signer has seen certified, or none, which is less than P32 promised. The wire changes.

In version 4 a record could also lack standings from *before* the standstill, since a peer judged a certificate when it came. Six races showed that. [Each vote now says whether its standings are fair](../fair-standings.md), and they are rows of the table.

## What failed
- Resignations that expire, a cap on the free rounds, and resigning after a pause were each holed within an hour.
- Refusing after 27 s since the last checkpoint was beaten by two pauses and a short cut, and lost the result for any death in 27 s.
- On the look-back alone, a tester had the seat ranked last again in two ways, as real processes: the sleepers restarted one by one, and a first comer gave up just as its lobby filled. A review
  found a third, with different values of `quorum_wait`. Those are the last three points above.
- Refusing admissions was beaten in turn by five restarts between two pauses of 41 s: 7 of 8 seeds, and none since a new process takes the wait over.
- With no result, the sleepers still certified checkpoints in which the missing kart stood still, and a league rated it last by their records. So a record now has the last standings from before
  (`no_standings_are_recorded_while_a_seat_that_may_have_given_up_is_missing`), also if that seat is launched again too late (`a_seat_that_gave_up_is_still_missed_if_it_is_heard_after_its_window`).
  The checker demands no later ones. The league fined that seat all the same ([L13](L13-fined-for-outwaiting-a-pause.md)).
- The same standings still got into a void's tally, if one of the sleepers then signed two inputs (a tester), and into the record of a process that had only just restarted (the checker). Such a void now has no standings,
  and reports go on telling of the standstill while a seat is missed, so that a new process takes no later standings for fair: `void-after-a-long-pause`, and the two races `*-records-late-standings`.
- A seat that was 12 s behind when the standstill began took the race to have stood at its own frame, and so excused nobody. With a liar among three, a tester had the one that gave up ranked last. The frame now moves on
  by whatever that seat catches up faster than the clock: `deaf-before-a-standstill`. A slow snapshot beat that, since certificates counted as progress while it came: `deaf-and-slow-to-load`. A liar that is such a seat's only source could still feed it those frames at the clock's pace ([W315](W315-a-paced-backlog.md)).
- A tester still got the unfair standings into records in two ways. A peer that woke read old datagrams of the seat that had given up, and took it to be there (`hitch-before-a-standstill`). Now only racing clears a seat for that.
  And new processes forgot what they had been told when those who had told them restarted too (`all-who-slept-restart`). Now they remember it, and pass it on. If all restart at the same moment nobody knows, but then they have no certificate either.
- The first mend for that was to vote on no checkpoint meanwhile. But repairs rest on those votes, so one glitch then had a seat removed as divergent: `glitch-while-one-is-missed`. It was taken out.
