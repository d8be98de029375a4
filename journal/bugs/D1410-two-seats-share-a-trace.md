# D1410. Two seats in one folder write one trace

**State:** open. **Found by:** holding each new kind of file to [D212](D212-two-seats-in-one-folder.md).

## How it shows
Two players of one race have the same data folder, and both ask for `with_trace`. Their lines are mixed in `trace.jsonl`. No race, paper or replay is touched.

## Cause
A process adds to the trace that it finds, since that may be its own seat's from before a crash. Only the first lines of a life say whose it is.

## What would mend it
A name for each seat's trace, which changes the folder's layout. Moving another seat's trace aside would not do: two that start together both find an empty file.

## Tests
`two_seats_in_one_folder_each_have_a_trace_of_their_own` in `crates/net/tests/leaving.rs` is expected to fail.
