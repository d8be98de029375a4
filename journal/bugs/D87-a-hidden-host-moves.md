# D87. A host whose tab has long been hidden loses its guests if its address changes

**State:** fixed. **Found by:** a tester.

## How it showed
A Chromium host's tab had been hidden for over 70 s when its router took a new address. In 5 of 11 runs both guests gave up on it.

## Cause
[D81](D81-a-new-address-in-the-lobby.md)'s test of the socket ran from a page timer (`browser.rs::nap`), which by then fires once a minute. The worker of [D59](D59-a-hidden-host-tab.md) woke only the lobby.

## Fix
The worker runs that too, through the new `Endpoint::wake`.

## Tests
`hidden_move` in `.ci/browsers`, in which the page's timers stop and its socket goes dead. In the tester's case, hidden for 80 s, both guests stayed in 7 of 7 runs, though no page timer ran within 15 s of the move.

## Cost
One more turn of the switchboard a second. A game with a page of its own needs such a worker too.
