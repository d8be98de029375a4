# R60. A seat that restarted in a long standstill recorded no standings

**State:** fixed, but for standings in which a member is out ([X7](X-no-fix.md)). **Found by:** the search.

## How it showed
Half of the seats restarted at the finish, so there was no result. One restarted again 45 s later. It loaded the last certified snapshot, in which all eight were driving, and its record of abandonment had no standings.

## Cause
A new process that has heard of a long standstill, and has not caught up, can't tell who may have given up ([W2](W2-ranked-last-for-giving-up.md)). So it kept no standings at all, and with no quorum it may never catch up.
But standings are unfair only to a member whose kart stands still in them.

## Fix
Such a process takes it that anyone may have given up, and keeps the newest standings up to which every member has driven (`policy/abandonment.rs::newer_fair_standings`). One that has caught up would keep those too, whatever it then knew.

## Tests
The R60 row of `crates/lab/tests/bugs/table.rs`. What is left is `a_restart_after_a_long_standstill_records_the_standings_from_before` in `known_issues.rs`, which is expected to fail.

## Cost
None. Nothing that is sent changes.
