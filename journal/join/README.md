# Joining two trees into version 7

`054b4d11`, the release of version 6, and `f667d6cb`, which was never released, both grew from `5b4cea25`. The first had the fixes. The second had holders, the outvoted juror, ICE and TURN,
parties, big states, the tools for desyncs, a new manual, and the league at scale. They conflicted in 233 files and 525 hunks.

## How

The conflicted tree was committed, markers and all (`dd5ae768`), and each part was then resolved by itself. So the commits just after it don't build.
The release won on endings, leavers, forks, folders and the checker's excuses. `f667d6cb` won on how frames stand, juries, pacing and the shape of the manual.

The conflicts were the easy part. What did harm was a fix that merged cleanly and never reached the new code, so each of those got a test there.

## How much

| cut | has | |
|---|---|---|
| A | the rules, the lab, `net`, the tools, rapier and the specification | Has the gains in stall and lag. It was the fallback |
| **B** | and ICE, parties, the lobby and their bindings | Came first, with the released league on version 7 |
| C | and the league's tables and queue, `ranked` and `deploy` | It could open no released league, and its parts need one another. So it [came later, and whole](league.md) |

## The parts

| page | what it has |
|---|---|
| [the-rules](the-rules.md) | Version 7 with no frozen copy, what merged cleanly and was wrong, and the layers of `policy`. |
| [checker-and-tables](checker-and-tables.md) | Races that had stopped showing their bug, and a checker that sees a wrong place. |
| [model-and-audit](model-and-audit.md) | The model, the fuzzers and the audit, and two holes that the model found. |
| [sockets-and-folders](sockets-and-folders.md) | Locks, probes and a race's files, and a party on UDP. |
| [transports](transports.md) | Fixes that the new ICE lacked, and the worlds behind routers. |
| [lobby-and-page](lobby-and-page.md) | The lobby, `join` and the page, the queues of their tests, and the page's dead ends. |
| [bindings](bindings.md) | Fixes that had not reached parties and leavers in C, C# and Bevy, and what their builds cost. |
| [league](league.md) | The lean tables, the queue, `ranked` and `deploy` under the release's rules, and what their first runs found. |
| [saved-files](saved-files.md) | What was saved of protocol 6 and why, and the released league on version 7. |

[The countersignature](../countersigning.md) and [one launch](../one-launch.md) were decided along the way. [A second reading](../second-reading-of-version-7.md) lists each test that changed or went.

## The old reproducers

On `ed2e2289`, 50 of the 51 scripts outside the bindings held. K19's abandoned race shows, as on version 6. The twelve of the bindings held on earlier commits of the join, and were not run again.
