# R60. A seat that restarted in a long standstill recorded no standings

**State:** fixed. **Found by:** the search.

## How it showed
Half of the seats restarted at the finish, so there was no result. One restarted again 45 s later. It loaded the last certified snapshot, in which all eight were driving, and its record of abandonment had no standings.

## Cause
A new process that has heard of a long standstill, and has not caught up, can't tell who may have given up ([W2](W2-ranked-last-for-giving-up.md)). So it kept no standings at all, and with no quorum it may never catch up.
But standings are unfair only to a member whose kart stands still in them.

## Fix
Such a process takes it that anyone may have given up, and keeps the newest standings up to which every member has driven. Since version 5 that is only how it votes, and its record has [whatever a quorum called fair](../fair-standings.md).

## Tests
The R60 row of `crates/lab/tests/bugs/table.rs`.

## Cost
None. Nothing that is sent changes.
