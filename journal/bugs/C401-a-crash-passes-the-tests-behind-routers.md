# C401. A crash could pass the tests behind routers, and luck could fail them

**State:** fixed. **Found by:** a review.

## How it showed
`cones` in `.ci/nat` lost a bot, and no log said why. A test whose race could do without the seat would have passed. Three other tests rested on a sleep or on iroh's timers.

## Cause
A bot's error output goes nowhere, and only its player can see how it ended.

## Fix
`.ci/nat` and `.ci/strangers` preload `.ci/witness.c` into every process. It keeps each one's error output and any fatal signal, and a panic or an abort fails the test.

- `.ci/strangers` fails if its tests can't be listed. A tester showed that it passed then, and that the first witness missed an overflow of the stack.
- `deserted` waits for a certified checkpoint, as well as for its 4 s.
- `cones` empties the log before its cut. A slow second rule could let the line that it waits for be printed first, and erased.
- The expected failures of [D54](D54-a-cut-behind-the-relay.md) now demand more, so that luck can't meet them: that a forgotten connection is given up within 9 s, and that a far seat is heard anew after all its links were lost.

## Tests
`moved` in `.ci/nat`, on the last release, fails with the panic's message.

## Cost
Both need a C compiler.

## Why `cones` is slow on a busy machine
Ten at once under `strace`, on five busy cores, stall for over 96% of their races. Eight of ten then gave up waiting, and iroh's log showed links moving to the relay 4 to 70 s after the cut.
`noq` gives a path up after 2 s or three probe timeouts, whichever is longer, and a starved process makes its round trips seconds long. A player also tells of its links only while its screen moves: in one run all five had moved, and it never said so.
No setting shortens that wait. All 17 tests at once on the same cores, with stalls of up to 48%, pass.
