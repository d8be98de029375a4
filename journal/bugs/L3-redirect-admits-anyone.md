# L3. A redirect from the accounts admitted anyone

**State:** fixed. **Found by:** a tester.

## How it showed
The accounts answered 302 to a login page, as many gateways do for a bad token. Two keys with no token were admitted and matched, as "Admin".

## Cause
The HTTP client followed the redirect, and the login page's 200 was taken for the accounts' answer.

## Fix
`http_client` follows no redirect. A player whom the accounts answer so waits, as on any answer but 2xx and 403.

## Tests
`a_redirect_from_the_accounts_admits_nobody` in `crates/league/tests/service/queue.rs`, with 303, 307 and 308.

## Cost
Players use the same client, so `--league` and `--accounts` must be the final URL.
