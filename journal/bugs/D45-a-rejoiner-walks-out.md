# D45. A rejoiner left a race that still kept its seat

**State:** fixed. **Found by:** a tester.

## How it showed
A guest's disk filled. The host was removed from the race, and opened its next lobby. The guest crashed, was back in 1 s, went to that lobby, and was ranked last.

## Cause
The first fix of [D28](D28-a-crashed-guest-waits-a-minute.md) took old files for a long absence, and the host's next lobby for the end of the race.

## Fix
D28's present rule, which asks the race's own seats first and reads no file's age.

## Tests
`a_guest_rejoins_a_race_that_goes_on_without_its_host` in `.ci/strangers`.

## Cost
As D28.
