# D264. A thumb that was held over the line pressed "Race again"

**State:** fixed. **Found by:** a tester.

## How it showed
A player held until 1.2 s after the result, let go and tapped. The result was gone.

## Cause
A second with no event counted as rest, though the finger was down.

## Fix
The rest begins when nothing is down.

## Tests
`last_screen`, in `.ci/browsers`.

## Cost
None.
