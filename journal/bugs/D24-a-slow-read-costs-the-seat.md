# D24. A disk that is slow to wake costs a rejoiner its seat

**State:** fixed. **Found by:** a review.

## How it showed

A guest crashed, and its first read of the disk took 5 s as it came back. It drew a fresh key, was told that the race had started without it, and exited with 2.

## Cause

Looking for a seat had the same 4 s as saving a new key. But a newcomer loses little by going on without the disk, and a rejoiner loses all.

## Fix

`join` looks for a seat first, for as long as a race keeps one, which is 10 s.

## Tests

`a_guest_whose_disk_is_slow_to_wake_gets_its_own_seat_back` in `.ci/strangers`. It failed as above without the fix.

## Cost

A newcomer whose disk can't even be read comes to the lobby 6 s later.
