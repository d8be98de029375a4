# L239. A proxy's page about an outage ended `join`

**State:** fixed. **Found by:** a tester.

## How it showed
While the league was down for 3 s, an answer of 404, 302 or 200 ended it with status 2.

## Cause
Only 5xx, 408 and 429 were taken to pass.

## Fix
Any answer that is in no form of the league's is an outage, except 413. So is JSON with a code that the league would not give, which a tester showed to pass the first fix.

## Tests
`a_proxys_page_about_an_outage_is_an_outage` in `crates/league/tests/service/handing_in.rs`.

## Cost
With a URL that leads to some other server, `join` waits and says why.
