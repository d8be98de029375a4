# D48. A seat on WebRTC was removed when its machine changed address

**State:** fixed. **Found by:** a tester.

## How it showed
A native guest who had come by the link, and a tab, each moved to another address in mid-race. Neither ever came back.

## Cause
A new link takes the introducer, and a socket to that says nothing when its address is gone. A native endpoint also bound its addresses only once.

## Fix
An endpoint that lacks a link, and has not heard the introducer for a second, sends itself a letter. If nothing comes in 2 s it dials anew, and natively binds any new address.
The introducer answers such a letter on the socket that sent it, so that a replaced process has no cause to dial again.

## Tests
`roaming` in `.ci/browsers`, and `an_introducer_is_mute_only_if_it_is_needed_and_does_not_answer` in `crates/webrtc/src/switchboard/tests.rs`.

## Cost
One short letter a second while a link is down. Such a seat is out for at least 4 s.
