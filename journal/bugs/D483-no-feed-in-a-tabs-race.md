# D483. `join LINK --feed` fed nobody if a tab hosted

**State:** fixed. **Found by:** a tester.

## How it showed
It warned that "the race has no link", though it had come by one. Nor did such a guest fill a tab's gap.

## Cause
A tab's card named no introducer, and a native seat looks for it there.

## Fix
It names the link's.

## Tests
`native_guests`, in `.ci/browsers`.

## Cost
None.
