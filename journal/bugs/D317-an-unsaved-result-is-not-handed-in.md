# D317. A result that the disk refused was never handed in

**State:** fixed. **Found by:** a review.

## How it showed
A duellist quit, and the winner's disk filled. The race stayed open, though the league was up.

## Cause
Papers went from the race to the league only through the disk.

## Fix
The process keeps each paper that its disk has not taken, and `join` and `BlockingClient` hand those in first. See [papers](../papers.md).

## Tests
`unsaved_result` in `tools/league/cases.py`.

## Cost
Such a paper stays in memory until the process ends.
