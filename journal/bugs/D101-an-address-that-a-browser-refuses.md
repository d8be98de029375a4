# D101. An ICE address that a browser refuses has that guest ranked last

**State:** fixed. **Found by:** a study of other projects' reports.

## How it showed
`host --ice 'stun:HOST:3478?transport=udp'` was accepted. A Chromium guest came into the lobby, missed the start and was removed. A native seat passed over `turns:`, TCP and IPv6 servers without a word.

## Cause
One setting had two readers, and the check at its entry was laxer than either. A browser refuses to make any connection if one server is malformed, and that error was dropped.

## Fix
`IceServer::check` has the browsers' grammar, and runs on parsing, in `Endpoint::open` and in `Introducer::serve`. That alone would trust an older introducer, and a guess at every browser. So a seat also sorts the list that it is sent:
a browser tries each server on a connection of its own, once. It races without those that fail, and `Endpoint::unusable_servers` names them.

Mending the address in silence was left out, since `?transport=tls` and a list have no one meaning.

## Tests
`ice_servers` in `.ci/browsers`, in which the first address was accepted before, and `a_server_that_a_browser_would_refuse_is_refused_however_it_is_given` in `crates/webrtc/tests/links.rs`.

## Cost
A native-only game that gave `stun:…?transport=udp`, or a TURN server with an empty password, is now refused too.
