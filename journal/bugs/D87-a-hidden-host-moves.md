# D87. A host whose tab has long been hidden loses its guests if its address changes

**State:** open. **Found by:** a tester.

## How it showed
A Chromium host's tab had been hidden for over 70 s when its router took a new address. In 5 of 11 runs both guests gave up on it.

## Cause
[D81](D81-a-new-address-in-the-lobby.md)'s test of the socket runs from a page timer (`browser.rs::nap`), which by then fires once a minute. The worker of [D59](D59-a-hidden-host-tab.md) wakes only the lobby.

## What is left
The worker could run that too. That was not tried.

## Tests
None: it shows only on the real clock, and not every time.
