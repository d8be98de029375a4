# D86. After a long outage of the server, a player who rejoins among Firefox tabs is removed

**State:** open. **Found by:** a tester.

## How it showed
Two Firefox tabs and a native guest raced. The server was down, and 2 s after it was back the guest was killed and rejoined at once. After 110 s down it was removed in 2 of 2 runs, and after 75 s in 1 of 3. Among Chromium tabs it was back in 2.3 s.

## Cause
It was not traced. Probably Firefox delays each WebSocket to an address that has failed, for up to a minute.

## What is left
The page could ask with `fetch`, and dial only once that is answered. That was not tried.

## Tests
None: it shows only after minutes on the real clock.
