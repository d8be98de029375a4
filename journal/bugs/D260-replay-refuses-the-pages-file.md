# D260. `skidline replay` refused the page's replay

**State:** fixed. **Found by:** a tester.

## How it showed
`skidline replay race.skid` exited with 2, and "unknown variant `build`".

## Cause
Only the page's viewer knew that a roster and a result may stand before the inputs.

## Fix
Both use `Recording::split`. A file named `.replay` still brings no roster, so that no rival's file in a folder can replace the one that is trusted.

## Tests
`missed_result`, in `.ci/browsers`.

## Cost
None.
