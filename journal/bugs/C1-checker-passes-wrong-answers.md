# C1. `check` passed races with a wrong answer

**State:** fixed in part. **Found by:** a review.

## How it showed

`skidline check` said "every promise held" of the races of W2 to W5, W7, W9, W12, R3 and R4.

## Cause

It demanded what the library did. Each time that a run had failed, an excuse had been added, or a definition widened.

| bug | what hid it | what is demanded now |
|---|---|---|
| W2 | A seat that had given up had no process, so it was "missed", and could be timed out | Such a seat is taken to be waiting still. Nobody gives up within 55 s |
| W3 | A sound seat could be removed as divergent after a fork | It never can |
| W4 | Any number of frames could be undone with no juror near, a lying juror or two failing lines, and any that a process ended on | None, but beyond the bound of X5 |
| W5 | A removed seat's place was not checked in the last third of a race | It is last, unless the log records its finish |
| W7 | The victims of a fork could sign a hash that they never had | Every honest signer has settled or loaded it |
| W12 | A divergent seat was not asked about once it was suspended | It is removed, though it only watches |
| R3 | A leaver counted toward the quorum for 20 s, whatever the window | It counts until the window of a seat that has just crashed is over |
| W2, in records | A record of abandonment could have any standings that its signer had seen certified | None from over a second after a seat had rightly given up, while its kart stands still |
| One glitch | Any trouble between a glitch and its removal excused that removal, and so did liars who left no calm quorum | Only trouble of honest seats, from the first of the two checkpoints that convict the seat |
| W9 | No return was demanded where liars left no timely quorum, as among five or seven | Marks alone take back a process that has its term, so a calm majority is enough |
| R7 | A seat that the result charged with over 38 refreshes needed not return | It returns like any other |

## Fix

Those rules, in `crates/lab/src/check`. [What `check` demands](../../docs/checking.md) has each in full.

One thing passes that did not. Once a member has rightly given up on a race that stood still, no result is demanded of the rest, since any would rank it last (W2).

## Tests

Each rule has a spoiled trace in `check/tests.rs`. The new checker was also run on the last release's library, on 20 seeds of each row of
`crates/lab/tests/bugs/table.rs`. It flagged every race in which that row's own demand found W2, W3, W4, W7 or W12. It flags W5 on the 3 seeds of `winner-leaves` on which
the winner was removed ahead of its rival. It flagged R4 there too, but only because that library gave up after 30 s.

The rule on records at once flagged one of the table's own races: a process that restarts while such a seat is missed took a late certificate for a fair one (`new-process-records-late-standings`).
The race that had stood for the long bench, `honest-seat-benched`, showed none: its seat is charged nothing, and is back 2.9 s after its last outage. `restarts-earn-the-bench` does show it, and is flagged on 10 seeds of 10.

## Five more

It also passed these. On the traces that 5b4cea25 leaves of their rows, `check` now flags all five, and the audit all but W207, whose nine seats it can't read. It has that rule for eight.

| bug | what hid it | what is demanded now |
|---|---|---|
| W206, W253 | The replays were not run once liars and glitched seats were a quorum | They always are. Such a quorum makes a wrong state a known issue, and explains no false place |
| W205 | Traces don't say who has crossed the line | The replays do. Who quit before that ranks below all who stayed |
| W207 | A liar that had been out was not asked about | A slow line hides no fork |
| W315 | A cut from long before counted as the absence of a seat whose inputs went on counting | Who gave up in a standstill is not removed, if it raced until then |

The rig has no liars, so none of these can be in its records. It already ran every replay, and compared the ranking with the line.

## Still open

- **W9 among five or seven, or eight of whom one has left.** The liars then leave no timely quorum, so the checker demands no pace, and no return of a process that needs admitting.
- **R4.** It does not hold a process that restarts with the result to passing it on.
- Without replays of this program's game, a seat that has crossed the line can't be told from one that has not.
- An equivocation need not void the race if one side was cut off at the time.

The table's own demands hold the library to W9 and R4. `traces_alone_show_a_place_that_was_never_won` in `check/tests/known.rs` shows the third point, and is expected to fail.

## Cost

None in a race.
