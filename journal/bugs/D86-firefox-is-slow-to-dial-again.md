# D86. After a long outage of the server, a player who rejoins among Firefox tabs is removed

**State:** fixed in part: for a server that refuses calls at once, or whose front answers for it. **Found by:** a tester.

## How it showed
Two Firefox tabs and a native guest raced. The server was down, and 2 s after it was back the guest was killed and rejoined at once. After 110 s down it was removed in 2 of 2 runs, and after 75 s in 1 of 3. Among Chromium tabs it was back in 2.3 s.

## Cause
Firefox seems to hold each WebSocket back for longer than the last that failed, up to a minute. That was not traced, but making fewer of them mends it.

## Fix
After six losses in a row, Firefox sends an HTTP request half a second before each dial, and leaves the dial out unless the introducer itself has answered, with 204, or nobody has yet (`crates/webrtc/src/browser/scout.rs`).
It still dials if the request is unanswered, if no request has ever been answered, as under a policy that forbids them, and every two minutes in any case. Other browsers dial as before.
That dial was at first made once a minute, and a second tester had a rejoiner removed after 370 s. Firefox is thought to forget a failure after two minutes at most. That case was not run again.

## Tests
`long_outage` in `.ci/browsers`, with stubs for the failing sockets and requests. In the tester's case with 110 s down the guest was back within 0.9 s in 4 of 4 runs, one with the server on another origin. Without the fix it was removed in 1 of 1.

## Cost
In Firefox, one `HEAD` request for each endpoint, and two a second in a long outage. If requests stop working in an outage and only sockets come back, a dial can be two minutes late.

## What is left
Firefox dials as before if a refusal takes over half a second, and on a page that may make no request or has not yet reached the server.
`long_outage` expects that of the page that may make no request.
