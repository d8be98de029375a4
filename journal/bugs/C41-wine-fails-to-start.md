# C41. Now and then Wine failed to start a process, and said nothing

**State:** fixed. **Found by:** CI.

## How it showed
`.ci/ports run` failed just after a race under Wine in which every promise had held. It printed no reason. The next command, `skidline host --help`, had printed nothing.
Run again and again, those commands failed in 1 of 160 races and in 1 of 6,000 calls for help, each time because a new process died at once.

## Cause
Windows has a page at a fixed address. Debian's Wine has no preloader to reserve it, and Linux puts the heap at a random place in a range that includes it.
Wine then ends with "failed to map the shared user data", which our `WINEDEBUG=-all` hid.

That gives just what CI showed, but CI's own run left no proof. Nothing else was found that does: in 1,600 short races under Wine every exit status and every leaver's trace was right,
and so were the three lines that the script looks for in 1,500 simulated races.

## Fix
`.ci/ports` starts Wine with no random addresses, shows its errors, and names the line that fails. The races and what they demand are the same.

## Tests
By hand, since it takes minutes to show: 7 of 50,000 starts failed with random addresses, and none of 50,000 without.
`WINEPREFIX=/proc/none/x wine x.exe` gets that far, and then ends at once.

## Cost
None to players.
