# L444. `--league-cert` with the league's own certificate left `join` waiting for ever

**State:** fixed. **Found by:** a tester.

## How it showed
So did a file with no certificate, and a URL with no scheme.

## Cause
The file was used only as an authority, and every error of the HTTP client was taken to pass.

## Fix
A server that shows just that certificate, and proves its key, is trusted. The other two are errors.

## Tests
`first_join` in `tools/league/cases.py`.

## Cost
A certificate that is given itself is trusted whatever its names and dates.
