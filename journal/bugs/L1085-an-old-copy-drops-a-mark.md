# L1085. In an upgrade, an old copy can drop the mark of a place that is no win

**State:** fixed. No older copy runs on the lean tables. **Found by:** a tester.

## How it showed
A new copy rated a void, whose leader was shown as `1*`. A copy of 5b4cea25 that was still running took a late proof against that leader, who was then shown as `1`. No rating or count of wins was wrong.
In a later record, such a copy also rated one race by its old rule, with a pair in no known order as a draw.

## Cause
By reading: the old copy writes the race's placings again, by its own rules.

## What was done
Nothing. The fault is in the released program, and ends once every copy is upgraded.

## Tests
None, since it takes the last release's program.

## Cost
None.
