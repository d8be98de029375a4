# The work that is only in the history

Neither has been through the gate. A merge brings nothing, so use `git cherry-pick`.

| what | commits | gain | what it needs first |
|---|---|---|---|
| [Juries](juries.md), [promises](promises-of-jurors.md), no needless strike, and a shorter cushion after a short wait | `7f4540d0`, `68597ecd`, `b99c46e5`, `58612068` | A freeze from 550 to 217 ms, and a frame less lag on `jitter` | A released test still wants two rivals where one was enough. With the cushion's change only one row of `smooth` has run, and the twenty-seed table never has. Nor has it run beside half pace or thin lines. The choice of the jury changes the protocol, and the rest does not |
| A mend of [D1086](bugs/D1086-a-crash-leaves-no-rulings.md) | `4f9958f8` | A player who crashed can run its replay alone | Its tests have never run |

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
