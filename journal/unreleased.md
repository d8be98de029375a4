# The work that is only in the history

`f667d6cb` holds work that came after `5b4cea25` and was never released. Most of it is [in version 7](join/README.md). The league at scale is not, and its pages here describe code that the tree lacks.

| what | where it is in `f667d6cb` | its pages |
|---|---|---|
| Lean tables, modes and seasons | `crates/league` | [lean-tables](lean-tables.md) |
| A queue on every copy, and races among near players | `crates/league`, `crates/league-client` | [league-at-scale](league-at-scale.md), [league-at-its-peak](league-at-its-peak.md), [near-races](near-races.md), [checks-in-a-race](checks-in-a-race.md) |
| A player's part in a league as one library, also in C, C#, Bevy and a tab | `crates/ranked`, the bindings, `crates/page` | [member](member.md) |
| A league's own relays, and its races over ICE | `crates/league`, `crates/online` | [transports](transports.md#how-a-leagues-seats-meet) |
| A whole league on Debian's programs | `deploy`, `.ci/stack` | [deploying](deploying.md) |

[The league's promises](promises-of-the-league.md) and [where the time goes](where-the-time-goes.md) were measured on that code.

## Why it was left out

It replaced migrations 4 to 6, so it opens no league that was released. Its tables, its queue and `ranked` were also written without the fixes of version 6 to receipts, hearings, calls and locks, and most of those are lost with no conflict.
Its parts need one another, and a migration can't be taken back, so it lands only whole.

## Bringing it back

`cba8ee36` put its files back to the release's. `git diff cba8ee36 cba8ee36~ -- PATHS | git apply -3` brings them back with their conflicts. What other files had of it was taken out by the commits whose subject starts with "Leave out", each of which can be reverted.
