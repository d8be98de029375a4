# The promises, checked on 9ac88b22

On 2027-01-10, after the last fixes of version 6. Each run was made once.

## Real processes

A tester who wrote none of the code ran both records. The machine's load was about 300, so the evidence on timing is weak.

| part | what ran |
|---|---|
| The core | 500 races of 2 to 12 seats, of which 480 finished, 6 were void and 14 had no result. 290 kills, 384 pauses, 263 hung games, 659 cuts, 407 leaves, 237 old, empty or bad disks and 72 glitches. 41 races had liars, wrong physics or a jump of a clock |
| The league | 2,083 races, 76 of them real, on SQLite and PostgreSQL, through 4 failovers, 2 promotions and the upgrade from 5b4cea25. 404 more through 8 restores and 3 old disks |

There was no wrong or second result, no undone frame, no panic and no lost paper. These were flagged.

| flags | cause |
|--:|---|
| 16 | [X8](bugs/X-no-fix.md) in 11, X2 or X3 in 4, and X12 in 1 |
| 3 | No quorum for a minute |
| 3 | The record's own checker in 2, and its overloaded proxy in 1 |
| 4 | New: [D1090](bugs/D1090-one-state-of-a-glitch-at-the-finish.md), [L1091](bugs/L1091-one-503-after-pgbouncer-restarts.md), [W1092](bugs/W1092-a-duel-runs-on-once-its-rival-has-quit.md), and a second case of [L1085](bugs/L1085-an-old-copy-drops-a-mark.md) |

Six more races had no result and no flag: four duels with a crash or a second launch, and two in which half of the seats were killed.
P5, P34, P35, P38, P43, P47, P72, P73, P75, P82 and P87 to P89 rest on one or two races, or one script. P59 to P70, P78 and P103 to P110 were not in these records. No power was cut.

The scripts that first showed the bugs of 5b4cea25 ran again, and 78 of 79 hold. The other shows [L319](bugs/L319-a-restore-unrates-a-race.md), which is open.
Those that name version 5 as today's were changed to name 6. One that takes 6 for an unknown version failed at first, and holds with 7.

## The simulator

| search | seeds | races | flagged |
|---|---|--:|--:|
| `search` | 920001 to 920004 | 6,000 | 4 |
| `search --wide` | 920101 to 920104 | 4,000 | 1 |
| `search --adversary`, with one, two and three keys | 921001 to 921003 | 1,000 each | 1, 0 and 0 |

Of the 10,000, 8,644 finished, 260 were void and 1,096 had no quorum. The checker named these known issues: X3 in 265, R22 in 112, X2 in 81, X8 in 49, W24 in 24, R7 in 16, X6 in 7 and X12 in 6.
The six flags were each run again on the last release, and read, but not followed into the code.

- In four, a steady seat took a longer delay from the start. Each is 77 ms or more, one way, from most of its rivals. The release is flagged alike. That is [X4](bugs/X-no-fix.md), or a false alarm at the edge of what counts as far.
- In one, a far seat lost one input after a liar, its only neighbour, had been removed. That looks like [R8](bugs/R8-steady-seat-put-out.md). It shows on 2 seeds of 8, and on none with the release, so it may be new.
- In the adversary's, two of seven restarted beside a liar, and there was no result, as in the release. That looks like [R22](bugs/R22-new-process-may-not-halt.md).

## Earlier that day

Three testers had d826009f: 1,712 races of the core, with 693,411 presses held to P25, about 5,000 of the league, and the clients. They found 19 bugs, and those who attacked the fixes found more.
Each has its page in [the bugs](bugs/README.md), with a number from 1000.

## Leads that nobody has followed

- A starved divergent seat that was suspended was not removed within three checkpoints, in 3 races. A second launch beside a hung game whose node still talks left a duel with no result, in 3 of 4.
- Nine or more seats behind one shared bottleneck all name each other at the start, and stand still for up to 44 s.
- A rerun just after a hitch takes up to twice as long, and may end a duellist's reruns ([W24](bugs/W24-a-glitch-that-nobody-contradicts.md)).
- `league init` on an old database migrates it with no review of its hearings. A race that was called while the clock was behind may have its hearing end early. The documented size of PgBouncer's pool may lack slack.
- `BlockingClient::queue` heeds `gives_up` late while the league hangs. A native guest who wakes just after the race is not told that it was removed.
- Two seats that share a data folder may overwrite each other's addresses. The page's `&feed=30s` may feed with no hold-back.
- [The leads before these](promises-on-efde7019.md#leads-that-nobody-has-followed).
