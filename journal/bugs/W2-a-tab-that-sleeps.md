# W2. Tabs that sleep rank the waiting player last

**State:** fixed, unless the date is set back in the sleep by about as long as that. **Found by:** a study of other projects' reports.

## How it showed
Two of three players were tabs, and slept for 75 s. The third gave up after a minute. The tabs woke, and signed a result with that player last.

## Cause
[The same as natively](W2-a-suspend-is-a-pause.md): a peer knows of its pause from a gap in its clock. The page's was `performance.now()`, which in most browsers stands still in a sleep.

## Fix
`crates/webrtc/src/browser/clock.rs` reads the date beside that clock, and adds each step between the two of over 250 ms, forward or back. Racers, the lobby, spectators and the links all read that one clock.

| option | why not, or why |
|---|---|
| The date alone | It goes back, and no time limit here allows for that. |
| The later of the two clocks | Once the date has been set back, it hides that much of every later sleep. |
| Steps forward only | A date that is set back during a sleep hides it, as when another system has had the hardware clock in local time. `sleepers_set_back` has that. |
| **Steps either way** | A page can't tell a sleep from a clock that is set. A pause that never was is the lab's `clock` fault, and costs time at worst: a peer leaves its pauses out when it gives up. |

The steady clock is read on both sides of the date. Otherwise a thread that was held up between two readings would see a step there, and another at the next reading.

## Tests
`sleepers` and `sleepers_set_back` in `.ci/browsers`. Both gave "Result verified, signed by 2 of 3" before, and no result after. They stop Chromium and hide the gap from `performance.now()`: no machine was put to sleep.
`set_clocks` sets two tabs of three an hour forward and back, in the lobby and in the race, and nobody is removed. It guards the fix, and the old clock had no such fault.

## Cost
Two more calls into the browser for each reading. A tab whose clock is set far takes it for a long standstill, so a rival's death just then can cost the result ([X7](X-no-fix.md)). A feed that it holds back goes out that much sooner, once.

A date that is set back during a sleep, by about as long as the sleep, leaves no trace in either clock. The page has no third.
