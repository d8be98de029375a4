# L263. A full last page led to "No race has been counted yet"

**State:** fixed. **Found by:** a tester.

## How it showed
With eight players, `/?limit=8` had a link to an empty page.

## Cause
A full page was taken to have another after it.

## Fix
One more row is read than is shown.

## Tests
`a_full_last_page_has_no_next` in `crates/league/tests/service/pages.rs`.

## Cost
None.
