# L1083. One link that could not be read kept the other from a restored league

**State:** fixed. **Found by:** a tester, after a review had suspected it.

## How it showed
With an empty `replay-link.json`, a whole `live-link.json` was not offered again after a restore, in 2 of 2.

## Cause
Reading stopped at the first error.

## Fix
Each link is read by itself (`crates/league-client/src/saved.rs`).

## Tests
`a_link_that_cannot_be_read_keeps_no_other_back` in `crates/league/tests/service/handing_in.rs`.

## Cost
On a stuck disk the links take 8 s to give up on, and not 4. The papers go before them.
