# Checking receipts by folio

## The problem

A database that is restored from a backup can't know that it is old, so [players tell it](bugs/L1-backup-has-no-results.md). `join` posted up to 128 old receipts every 30 s, in two signed requests of 27 kB,
and the league looked up each one's paper. A race of a minute has 16 such checks. They cost 56 ms, against 11 ms for all the rest, and one copy fell behind at 50 races a second. `league load` sent none, so no load test had shown it.

## Options

| | why not |
|---|---|
| Send only the newest receipt: 3.5 ms a race | That the league has the newest says nothing of the rest, since a rival may have handed it in again ([L32](bugs/L32-a-rival-hides-a-loss.md)). |
| The league publishes the span of time that it has found lost | It must first find one loss, and can't know where the span begins. It also rests on clocks. |
| One counter for the whole database | Every commit would wait for one row, and a restored database counts up to the old numbers again. |
| A token for each player, stored at each check | A write for each check, and a lost answer costs a full check, just when the league is in trouble. |
| **A counter for each copy, which never goes on after a gap** | Chosen. |

Only the first was measured.

## The design

Each copy has a *book*, a row with a random name and a number. The transaction that files papers raises that number, but only from the value that the copy last committed. If the row is otherwise, or the last commit's fate is
unknown, the copy begins a new book. So a book and a number, a *folio*, is committed once at most, in whichever database. A race keeps the folio of its last change, and each receipt has that.

A backup, an old disk and a lagging standby are all the database as it once was. One that has a folio therefore has every paper whose receipt names it. A player asks for the last numbers of its books, in an unsigned `GET` that is batched.
Any receipt that is beyond them goes the old way, and its paper is handed in again for a new receipt.

A player of long standing has many books. If it asks about more than four, the league commits a folio after reading them, and gives that as their *cover*. The player then asks about the cover alone, and goes back to the folios if that is gone.

## Figures

CPU time for the 16 checks of a race, by players with 128 receipts each. One copy on PostgreSQL, a build with `opt-level = 2`, and both routes of that one build in turn. The machine was overloaded, which makes the old way dearer than it was first measured.

| | in the league, ms | in PostgreSQL, ms | requests |
|---|---|---|--:|
| 128 receipts, at about 160 checks a second | 58.5, 61.2, 58.8 | 34.0, 35.3, 36.0 | 32 |
| one book, at about 1,800 checks a second | 1.06, 0.77, 0.88 | 0.25, 0.24, 0.26 | 16 |

The aim was under 1 ms in all, so it is just missed. What is left is the cost of any request. To get lower, the check must ride on a request for a race.

Every receipt is now checked every 30 s, where a thousand took 8 minutes. Rows that are deleted by hand, with the books left as they are, are no longer found out.
Each batch of filings has one more `UPDATE`, and each receipt of an earlier release is renewed once.

## Tests

In `crates/league/tests/service/keeping.rs`: `a_player_finds_every_lost_paper_whatever_has_been_handed_in_since`, `many_books_are_asked_about_once_and_a_loss_among_them_is_still_found` and
`while_nothing_is_lost_a_check_is_one_request_that_looks_at_no_paper`. `backup_of_sqlite`, `backup_of_postgres` and `late_proof` in `tools/league/cases.py` have the real `join` and real restores.
`league load` makes the same checks by the same code, and fails if a kill ever leaves a receipt in doubt.
