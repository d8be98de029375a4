# D258. A guest whose host had gone had no way to another race

**State:** fixed. **Found by:** a tester.

## How it showed
"Race again" led back to the old screen, also after a reload.

## Cause
"Host a race" was offered only to a guest who had never raced.

## Fix
It is offered to whoever has been turned back.

## Tests
`last_screen`, in `.ci/browsers`.

## Cost
None.
