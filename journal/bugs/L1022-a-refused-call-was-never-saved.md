# L1022. A call that the disk had refused was never saved, and could not give the league its race back

**State:** fixed, while the process lives. **Found by:** a review.

## How it showed
The disk refuses `call.json` as a race begins, and has room again for the result. The league is then restored from before that race. The player's result is refused as `unknown` for good, unless a rival brings the call.

## Cause
`join` tried once, and then forgot the call. `BlockingClient` tried again, but could give the league only a call that was on the disk.

## Fix
A call stays in memory until it is saved. It is given to the league from there, and is saved again after each paper of its race is handed in.
`join` tries to save it even if the roster's file has failed.

## What is left
If the disk is still full when the last paper is handed in, and the process then ends, the call is gone. So is the paper, unless the disk took that in between.

## Tests
`a_call_that_the_disk_refused_gives_the_league_its_race_back_and_is_saved_later` in `crates/league/tests/service/handing_in.rs`.

## Cost
A few kilobytes of memory for each race on a full disk.
