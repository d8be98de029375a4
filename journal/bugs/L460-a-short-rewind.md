# L460. A database that went back under a running copy had a race rated by its quitter

**State:** fixed. **Found by:** a tester.

## How it showed
It lacked 9 s, with the confirmed result in them.

## Cause
A gap of under 30 s was taken for a hitch.

## Fix
Each new connection notes when its server was started, and which tables it has (`database/servers.rs`). A change is an outage, and makes every older request stale.

## Tests
`lagging_replica` in `tools/league/cases.py`.

## Cost
A restart that lost nothing counts too.
