# W257. A tab said "No result" of a race that had one

**State:** fixed, for as long as any rival is there. **Found by:** a tester.

## How it showed
Among three, the winner went to another page at the line, and came back 30 s later. After a minute it said "No result", while both rivals had the result on their screens. So did a tab that had been frozen.

## Cause
Only a rival's node passes on a result, and that ends seconds after the race. The page took that silence for the lack of a result.

## Fix
The file that seats fetch from one another after a race ([D100](D100-the-page-loses-results.md)) now begins with the result. A tab that is held up, or has ended with no result, asks for it, and takes one that verifies against its own roster.
It asks by letter, and nobody dials until one end has a file. Dialling at once would have taken relay allocations from a race that was only held up.
At first a tab that got the result stayed on it, though its host had opened the next race. `late_tab` caught that, and it now goes on as before.
If nobody answers, the page says that the race may have ended without this player. That is so once the rivals have closed their games or begun the next race.
The tabs of a native host's race answer only for a minute, since they would keep its server from ending.

## Tests
`missed_result`, in `.ci/browsers`. `rivals_gone` shows what is left. Only the rivals have the result, since the server keeps nothing, so that has no fix.

## Cost
A tab on its result keeps one socket to a standing server for as long as it is open.
