# R408. A far guest by the link who comes back after 7 s is removed

**State:** fixed in part: one who comes back after nearly 9 s on a lossy line can still be too late. **Found by:** a tester.

## How it showed
A guest was 130 ms from its rivals and the server, and crashed. It ran `join` again after 7 s at 3% loss, or after 8 s with none, and was removed in 3 rejoins of 7. By the ticket it came back 10 times of 10, and after 5 s by the link too.

## Cause
From `join` to its readmission takes 3.7 to 4.2 s by WebRTC, and 1.1 to 1.4 s by iroh. TCP, the introducer's challenge, the offer and the answer, ICE, DTLS and SCTP go one after another, and the race hears nothing until the last.

## Fix
While a lost link is being made again, up to 70 of the race's datagrams go as letters, one every 150 ms (`crates/webrtc/src/switchboard/stopgap.rs`). So the seat is heard before ICE, DTLS and SCTP.
A first link has none, or a race could start before it can run.

## Tests
`a_guest_by_the_link_keeps_its_seat_while_its_new_links_open` in `.ci/strangers` holds the rejoiner's UDP back for 4.5 s. With 30 letters, which last just as long, it had 0.6 s to spare. With 70 it also passed when held for 6.5 and 9 s.
At 130 ms and 3% loss, a rejoin after 8 s kept its seat in 2 races of 2. One after 8.7 s kept it in 2 of 3, and without the fix in none of 3. `a_far_guest_by_the_link_keeps_its_seat_if_it_is_back_at_the_last_moment` is expected to fail.

## Cost
A new kind of letter, which an older introducer drops. The introducer sees the headers and lengths of those datagrams. The seat may come back and drop out again before its links are open.
