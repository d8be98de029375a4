# Saving what protocol 6 stores, and the released league on version 7

## The problem
Version 7 changes the strike and the juries, and the league's lean tables will rewrite every row. No file of version 6 had been saved, but for test vectors.

## What was saved, and how it was chosen
`fixtures/saved-by-054b4d11`, by that release's programs. It is 1.5 MB, or 0.3 MB packed.

- **A race with dropped inputs proves nothing by itself.** The two juries mostly agree. So six races of 6 s on Wi-Fi were run through the audit's roll with both rules.
  They had 51 to 106 dropped inputs, of which the new jury would decide 0 to 5 otherwise. The shortest replay among those that differ was kept, with 69 and 3.
- **A seat that dies just before the finish,** since version 7 ends such a race by another rule.
- **The league's story was run twice,** once on each database, and not copied from SQLite into PostgreSQL. A dump then has PostgreSQL's own checksums of the migrations, which differ by dialect.
- **Every kind of row that a migration could drop:** a partial place with and without a `fate`, teams, a fine, a rating that was undone, two books, links, and a hearing that is still open.

## What failed
- The first check demanded that each receipt's paper be served with the same hash. The league keeps a proof in its own form, so that holds only for results and records.
- It also demanded a race's placings in the saved order. The release reads them with no `ORDER BY`: by key from SQLite, and by seat from PostgreSQL.

## The released league on version 7
Its service needed no change. The client needed two kinds of a race's file, and a rule for eager finality, which no ranked race may have.

| for `Called::into_setup`, which can't fail | |
|---|---|
| Have it return a `Result` | It breaks every released caller, none of which can ask for eager finality. |
| Mark the `Setup` as ranked, for the session to refuse | A new field breaks whoever writes a `Setup` out. |
| **Race strictly** | Chosen. Finality is each player's own affair, so the race is the same for the rest. `Called::start` can fail, and refuses. |

## The gate
On a busy machine of 32 cores, one run each. `.ci/league` mostly waits for hearings, so it now runs twelve of the service's tests at once.

| step | seconds | of CPU |
|---|--:|--:|
| `.ci/league`, four at once | 218 | 92 |
| the same, twelve at once | 128 | 90 |
| `.ci/league-faults`, whose cases all run at once | 63 | 114 |
| the three `check.sh` | 30 | 4 |

The CPU of the PostgreSQL servers is left out, since they are no children of a step.
