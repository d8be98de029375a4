# R405. After a cut of 42 s, a duel of tabs has no result

**State:** fixed. **Found by:** a tester.

## How it showed
A Chromium player's line dropped everything for 42 s, which a race waits out. It never came back, in 3 runs of 3.

## Cause
The browser's ICE had failed by then, so the link needed the introducer. A tab waited on one WebSocket for ever, and the system's next try was 29 s away.

## Fix
A tab dials anew if it has not been greeted in 5 s, as a native endpoint does (`crates/webrtc/src/browser.rs`).

## Tests
`hung_dial` in `.ci/browsers`.

## Cost
A line on which that takes over 5 s every time can't be used.
