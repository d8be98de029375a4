# D246. A dead host's server keeps the next host from starting

**State:** fixed. **Found by:** a tester.

## How it showed
`host --listen IP:PORT` was killed while a spectator waited by its link. Each new `host` failed with "Address already in use", and a spectator waits for half an hour.

## Cause
A host's server outlives it on purpose, until every room is empty. The next host took that for an error.

## Fix
If the port is taken and an introducer answers there, the link uses that one, and `host` says so (`crates/online/src/serve.rs`). It starts its own if that one ends. Anything else on the port is still an error.
To end the old server was not tried, since the dead host's race may still need it.

## Tests
`a_host_that_crashed_hosts_anew_at_the_same_port` and `a_host_gives_no_link_to_a_port_that_something_else_has` in `.ci/strangers`.

## Cost
That error comes 5 s later. The old server keeps its own `--page` and `--ice`.
