# W259. A spectator who reloaded was told "No result"

**State:** fixed. **Found by:** a tester.

## How it showed
A reload 20 s after the result gave "No result. No honest feed answers". "Watch the next race" was gone, and "Save roster" saved the word `undefined`.

## Cause
The page held the result and the `follow` link only in memory, and no feed outlasts its race for long.

## Fix
Both are in the tab's session storage. A button with no file is disabled.

## Tests
`seen_again`, in `.ci/browsers`.

## Cost
None.
