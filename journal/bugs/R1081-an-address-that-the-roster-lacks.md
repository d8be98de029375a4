# R1081. A data folder kept no address of a rival whom the roster gave none

**State:** fixed. **Found by:** a tester, in [R309](R309-all-have-moved.md)'s fix.

## How it showed
Of five, only one had an address in the roster, and it left. Another then restarted on a new port, found nobody, and was ranked last, in 2 of 2.

## Cause
A move was noted only from one address to another. "None yet" stood both for a seat with no address, and for one that the transport had not been asked about.

## Fix
The two are told apart (`crates/net/src/address_book.rs`).

## What failed
A second tester found that one refused write lost its addresses for good, as when the folder took 1.5 s to make, in 4 of 4. It is now tried again each second.

## Tests
`an_address_that_the_disk_has_refused_is_written_later` in `crates/net/src/address_book/tests.rs`, and
`it_does_so_too_if_the_roster_has_no_address_for_that_rival` in `crates/net/tests/folders.rs`.

## Cost
Such a race has the file `addresses-TAG` though nobody moves.
