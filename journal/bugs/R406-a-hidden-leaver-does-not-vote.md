# R406. A tab that has left stops voting once it is hidden

**State:** fixed. **Found by:** a tester.

## How it showed
One of three had crashed. A player pressed Leave, and 2 s later went to another tab. The last player had no result.

## Cause
A hidden tab gave its node no turn until the race had ended, since late inputs are worse than a clean pause. A leaver gives no inputs, and its vote may be needed.

## Fix
A node that has left runs on while it is hidden (`crates/webrtc/src/browser/player.rs`), and the page refreshes its game at the worker's message, once a second.

## Tests
`hidden_leaver` in `.ci/browsers`.

## Cost
None.

## What failed
To run the node alone, since a leaver votes only on frames that its game has settled. Then to refresh by the display's time, which stands still in a hidden tab.
