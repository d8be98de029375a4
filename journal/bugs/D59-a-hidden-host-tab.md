# D59. A tab that hosted, and was hidden for a minute, lost all its guests

**State:** fixed. **Found by:** a tester.

## How it showed
The host went to another tab to pass the link on. After 75 s every guest was told that the host can't be reached, and so was each newcomer.

## Cause
The lobby was run by a timer, which we took to fire every second in a hidden tab. After a minute Chromium runs it once a minute.

## Fix
A worker, whose timers are not slowed, also wakes the page each second (`crates/page/site/ticker.js`).

## Tests
`hidden_host` in `.ci/browsers`, in which the page's own timer never fires. The tester's case, with a tab that was really hidden for 100 s, kept its guests and let a newcomer in.

## Cost
One worker for each tab with a seat. A browser that freezes a hidden tab altogether, as a phone's may, still makes its host absent.
