# R408. A far guest by the link who comes back after 7 s is removed

**State:** open. **Found by:** a tester.

## How it showed
A guest was 130 ms from its rivals and the server, and crashed. It ran `join` again after 7 s at 3% loss, or after 8 s with none, and was removed in 3 rejoins of 7. By the ticket it came back 10 times of 10, and after 5 s by the link too.

## Cause
From `join` to its readmission takes 3.7 to 4.2 s by WebRTC, and 1.1 to 1.4 s by iroh. TCP, the introducer's challenge, the offer and the answer, ICE, DTLS and SCTP go one after another, and the race hears nothing until the last.

## What was done
No fix was tried. To carry a race's first datagrams in letters would save about half, but is a new kind of letter. To hold the window open for a signed offer changes a rule of the protocol.

## Tests
None yet.

## Cost
None.
