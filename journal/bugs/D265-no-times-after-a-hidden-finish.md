# D265. A tab that was hidden over the finish had no times

**State:** fixed. **Found by:** a tester.

## How it showed
It showed and kept a ranking with no times.

## Cause
They were read from the screen's state, which never came to the last frame.

## Fix
They are then read from the replay, once that plays.

## Tests
`hidden_finish`, in `.ci/browsers`.

## Cost
Such a tab runs the race twice more.
