# W667. A page that drew slowly merged taps into holds

**State:** fixed. **Found by:** a tester.

## How it showed
At ten frames a second, about 42 of 60 presses were signed.

## Cause
The page kept one bit for each frame, which said that the button had gone down. So did the window.

## Fix
Both hand each change to `read_controls`.

## Tests
`slow_taps` in `.ci/browsers`, in which 4 of 8 were signed. The window has none.

## Cost
None.
