# D86. After a long outage of the server, a player who rejoins among Firefox tabs is removed

**State:** fixed in part: for a server that refuses calls at once. **Found by:** a tester.

## How it showed
Two Firefox tabs and a native guest raced. The server was down, and 2 s after it was back the guest was killed and rejoined at once. After 110 s down it was removed in 2 of 2 runs, and after 75 s in 1 of 3. Among Chromium tabs it was back in 2.3 s.

## Cause
Firefox seems to hold each WebSocket back for longer than the last that failed, up to a minute. That was not traced, but making fewer of them mends it.

## Fix
After six losses in a row, Firefox sends an HTTP request half a second before each dial, and leaves the dial out if that was refused (`crates/webrtc/src/browser/scout.rs`).
It still dials if the request is unanswered, if no request has ever been answered, as under a policy that forbids them, and once a minute in any case. Other browsers dial as before.
The dial that is made once a minute fails too, so the delay probably still grows. A second tester had the server down for 370 s, and the rejoiner was removed, in the one race that was run. To dial less often was not tried, and no test shows it.

## Tests
`long_outage` in `.ci/browsers`, with stubs for the failing sockets and requests. In the tester's case with 110 s down the guest was back within 0.9 s in 4 of 4 runs, one with the server on another origin. Without the fix it was removed in 1 of 1.

## Cost
In Firefox, one `HEAD` request for each endpoint, and two a second in a long outage. If requests stop working in an outage and only sockets come back, a dial can be a minute late.

## What is left
Firefox dials as before behind a front that answers in the server's place, if a refusal takes over half a second, and on a page that may make no request or has not yet reached the server.
`long_outage` expects that of the front and of the page that may make no request.
