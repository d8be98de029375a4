# D482. From the second lobby on, a guest's page gave up after 15 s

**State:** fixed. **Found by:** a tester.

## How it showed
A host was away for 20 s between two races. Its guest was told "There is no next race", and stayed out.

## Cause
To show the last result again, the page left the lobby.

## Fix
It shows that result and goes on asking, for the same ten minutes as in the first lobby.

## Tests
`second_lobby`, in `.ci/browsers`.

## Cost
Such a tab keeps a native host's server up for that long.
