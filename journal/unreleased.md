# The work that is only in the history

None has passed the gate. A merge brings nothing, so use `git cherry-pick`.

| what | commits | gain | what it needs first |
|---|---|---|---|
| **The mend of [W1501](bugs/W1501-a-removal-dated-by-a-snapshot.md), a wrong result. Take it first** | `dfb11b69` | A dead seat's removal has its true date | A second reading, and the gate. The known issues also lack [what the last searches found](searches-on-version-7.md#what-the-known-issues-lack) |
| [Juries](juries.md), [promises](promises-of-jurors.md), no needless strike, and a shorter cushion after a short wait | `7f4540d0`, `68597ecd`, `b99c46e5`, `58612068` | A freeze from 550 to 217 ms, and a frame less lag on `jitter` | A released test still wants two rivals where one was enough. With the cushion's change only one row of `smooth` has run, and the twenty-seed table never has. Nor has it run beside half pace or thin lines. The choice of the jury changes the protocol, and the rest does not |
| A mend of [D1086](bugs/D1086-a-crash-leaves-no-rulings.md) | `4f9958f8` | A player who crashed can run its replay alone | Its tests have never run. It writes to the disk in mid-race, so it also needs the tests on the real clock, and those with bad disks |

## How the rest came in

The screen's changes, the quicker admission, closed windows, thin lines and the juries were written side by side, and joined minutes before a run of the gate (`3a327e01`). That run failed, there was no time for their long suites, and all were taken out.
[The second reading](second-reading-of-links-and-lines.md) has what was then found in them.

They came back one at a time, and the twenty-seed table then ran on them together. That found what the first seeds had not:

| found by | what | mended by |
|---|---|---|
| [an attack](attacks-on-the-cliffs-and-the-grid.md) | With closed windows, one liar could have every honest seat removed | `e2ee68af` |
| the table, 1 race of 60 | A far seat that gave back its delay lost an input | `8f85debe` |
| the table, 1 of 20, and among twelve | A seat that came back took its waits while catching up for usual, and lagged | `b53f7945` |
| the table, 2 of 20 | A new row demanded a removal that would change no place | The row |
| the table, 1 of 20 | The quicker admission's own row. It had been run on six seeds, and this failure was overlooked in the first whole run | Taken out again, and [back once it was traced](attacks-on-version-7.md#what-the-race-among-five-shows) |
| the gate, 1 of 20 | The first mend of the lag kept a far seat out | [A narrower one](downloads.md) |

**One test of the table passed or failed by its deal.** Among twelve, `a-fetch-of-forty-seconds` has lines of 236 kbit/s, and stalls 98% of the time. On eight seeds it broke a promise in 4 with one build and in 1 with the next, whose first is the table's. A seat gives up on a race that stands still, and the rest then finish and remove it.
That was a wrong place, which version 6 gives too. It is [W316](bugs/W316-a-strike-that-never-comes.md), and mended.
