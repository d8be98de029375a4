# R229. A finished duel has no result if the winner leaves in the loser's hitch

**State:** fixed. **Found by:** a tester.

## How it showed
The loser's game was busy for 16 s from just before the finish, and the winner left at the line. Neither had a result, in 5 of 5.

## Cause
In `policy/ending.rs`, a hung game waives the rule that a leaver has seen as much as the others. So a blind node calls a won race deserted.

## What was done
The clause is deleted. A game that is busy in a duel also [no longer leaves](R271-all-games-load-at-once.md) by itself.

## Tests
The R229 rows of `crates/lab/tests/bugs/table.rs`.

## Cost
A leaver whose game has hung for good stays for as long as another leaver does, which is a minute if both have hung.
