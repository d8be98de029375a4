# When silence counts

A hearing takes a seat's silence for having nothing to show. That holds only if it could reach the league. [L219](bugs/L219-a-league-that-is-cut-off.md) had a dead proxy give a quitter the win,
and in [L14](bugs/L14-an-outage-ends-the-hearing.md) short pauses kept any hearing from ending.

| option | |
|---|---|
| A copy asks for its own public URL | It needs a new setting, and a way from inside may work while the players' does not. |
| Never rate by standings while a quorum is silent | It needs no clock. But two of three who pull the plug would always erase their defeat. |
| Go by the database's clock | SQLite has none of its own, and races are dated by the copies'. |
| **Go by the requests that come** | Chosen. A copy counts as reachable for 30 s after one. |

Only the last was built. Time is added up by moving each hearing's end when a gap ends, so it needs no new column, and older copies see the same end.
A quiet league can't tell that it is reachable, and so waits. A race with no silent seat has nobody to wait for, and ends by the clock.
