# The league's promises, with lean tables

A check by someone who wrote none of it, on 2027-01-08, at a load of 55 to 90 on 32 cores. [The promises](../docs/promises.md) are P50 to P58, and P88 to P102.

## What was missing

`torture` and the stack's crowd hand each result in by its own route, in one mode and season, and never meet the cache. `lost_answers` has errands, but only on SQLite. No trial cut an upgrade short.
So `tools/league` has two more. CI runs neither.

- `riders` puts the errands, two modes, a season's turn, bars and the cache under `torture`'s faults, and works out each board's ratings again.
- `ordeals` kills real `join`s while their results have no receipt, and then restores an early backup. It also kills upgrades of both releases' fixtures, grown to 30,000 and 40,000 races.

## Runs

Nothing was lost or counted twice in any. Seed 4 and the second `ordeals` came after the league's last change.

| `riders`, 45 s, seeds 1 to 4 | races | receipts | of those, by errand | checks of folios | cheaters' entries refused | old pages, all under 1 s |
|---|---|---|---|---|---|---|
| SQLite | 591, 441, 430, 461 | 4,539, 3,442, 3,395, 3,391 | 3,097, 2,175, 2,002, 2,134 | 4,825, 3,348, 3,112, 3,330 | 88, 70, 35, 80 | 81, 34, 11, 26 |
| PostgreSQL | 394, 376, 316, 204 | 3,158, 3,076, 2,528, 1,631 | 2,032, 1,889, 1,389, 759 | 2,754, 2,621, 1,930, 881 | 110, 86, 62, 76 | 14, 6, 3, 0 |

| | SQLite | PostgreSQL |
|---|---|---|
| Six `join`s, before and after the restore | 57 and 60 results, in 12 faults each | 66 and 66, in 14 and 13 |
| Kills before an upgrade got through: a830270, 96d1da74 | 16, 17, and then 17, 17 | 16, 16, and then 16, 15 |
| `lost_answers`, 45 s | 1,339 results in 14,572 copies, and 16 kills | |

The upgrades' first run killed nothing: a copy takes connections before it has its tables, so the question of its health just waited. The trial now fails with too few kills.

These passed too, once each: all 35 of `cases`; `outage`, `no_show`, `pulled_plugs` and `kills_under_load`; the tab's `league` and `league_record`; and both trials of the stack, as below.
No program of 96d1da74 was run. By reading, each request of its manual is still taken, but for an entry of its protocol, and the changelog has what else differs.

## The changes to fault tests

| change | verdict |
|---|---|
| "Make the league's two sets of trials one" | As strict: the same faults, sizes and limits. It now also checks just who is rated. |
| "Have the league's tests read the lean tables…" | As strict. The upgrade is now held to every bit for a830270 too. `paused_matcher` has shorter rows, and still reached its state, at the fourth pause. As before, it passes if it never does. |
| The stack times only newcomers | The first measure was wrong, but this one is **narrower**: no player with a row is timed. [With one who has just raced at each table](data/promises-of-the-league/returning-players.patch), service was normal 3.5, 4.0, 2.5 and 2.4 s after the promotions. So it hid nothing in that run. |
| The stack promotes a usurper's successor | It still demands that nobody follows the usurper, and that every receipt holds. The operator has one more step, which the guide gives. Neither trial's first version was committed, so this goes by [their author's account](deploying.md). |
| "Test a tab's record in a race that it must stay on in" | As strict. The duel was run again: its record reached the league, and it failed only since the tab was `over`, with nobody to stay on for. |
| Browsers, strangers and routers keep 6 frames | As strict as before, but **none of them has the default delay now**. Fitted, all 56 of the strangers passed, mostly at 2 frames, and so did the five browser races, at 4. The routers were not run. |
| `held_rows`, `lost_answers`, `upgrade_beside_a_filing`, and the service's `race IS NULL` | As strict, or stricter. |
| Any browser test now excuses "CORS request did not succeed" | Slightly looser. It came with the league's tests, and holds for all. |

A first run of the browser races is left out: its page was an old build, with no league and no fitted delay. The five that ran passed, and `league_record` failed.
