# L8. One key was called to any number of races, dodged for free, or stopped every race from one address

**State:** fixed in part. **Found by:** a tester.

## How it showed
One key was in 20 of 20 duels at once. A dodger was called to another race at once, and its score did not move. One address with fresh keys left each of 16 honest players the only one in its race.
And eight keys that met only one another won 40 races in 5 s, and the first rank.

## Cause
A new life took the place of a ticket that had been called. And keys are free.

## Fix
A key that has been called waits until its race has a result, or its start is past. So it gets a new race every 9 s at most, unless its races end.

## Still open
- **One key can still be in several races.** The league never sees a race, so after the start it can't tell one that runs from one that was called off. To hold the key until the race's likely end
  would bar honest players for that long whenever too few came. It would take a racer's proof of the start, sent as the race begins. That was not tried.
- **Dodging costs no score.** To rate a no-show last would let five liars punish anyone.
- **One address can fill the queue.** A limit on live tickets for each address would help, and would hurt players behind one NAT. That was not tried.

**Farming has no fix without accounts.** All that the league gets from eight keys of one person, it could get from eight friends: the same entries, the same wait, and a result that a quorum signed.
A rule that rates the friends rates the farmer. Limits on time or on addresses only slow it. The README and the threat model say so.

## Tests
`a_key_is_not_called_again_while_its_race_is_starting` in `crates/league/tests/service/queue.rs`. Four tests in `known_issues.rs` there are expected to fail: one for each point above, and one for farming.

## Cost
A player who leaves a race in its first seconds waits for up to 9 s to queue. The busy players of `skidline league load` race about once a second, and not four times.
