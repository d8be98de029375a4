# D318. The page's kept races were out of reach once `host` had ended

**State:** fixed. **Found by:** a review.

## How it showed
A browser shows them only at the address where they were raced, and each `host` or `serve` had a new port.

## Cause
The default port was 0.

## Fix
`serve` tries port 61000 first, and `host` one that follows from the path of its data folder and its server's settings. One port for all would let two players of a machine take each other's, and a port noted on disk would be one more file that can fail.
A host's server stays for 15 s after its last visitor. A `host` that starts meanwhile uses it.

## Tests
`next_evening`, in `.ci/browsers`.

## Cost
None.
