# W2. A quorum that sleeps times out those who stayed awake

**State:** fixed. **Found by:** a tester.

## How it showed

The machines of a quorum slept for 65 s. The others gave up meanwhile. The sleepers woke, timed them out, and took the first places.

## Cause

A process that knows that it was stopped does not time out a seat that may have given up. It knows from a gap in its clock, and Linux's monotonic clock has none after a suspend.

## Fix

`crates/net/src/clock.rs` reads the clock that counts suspends, less the time that the machine had slept before the process began.

Every native program and binding gives its session that one clock: `Player`, and so C, C#, Bevy, iroh and WebRTC, and `peer`. By their makers' manuals it counts a sleep on the other systems too.

| system | what `now` reads | counts a sleep | Rust's `Instant` does |
|---|---|---|---|
| Linux, Android | `CLOCK_BOOTTIME` | yes | no |
| macOS, iOS | `CLOCK_MONOTONIC` | yes | no |
| Windows | the performance counter, through `Instant` | yes | yes |

The uses of `Instant` that are left time disks, redials and the screen, and no rule of a race. What did leave a sleep out was the interface: `Time` asked only for a monotonic clock,
and whoever drove a `Session` by `Instant` had this bug. It now says what is needed. A jump of the wall clock was at first not taken for a sleep, since each correction would count as a pause. [It now is](W312-paused-machines.md).

## Tests

`a_peers_clock_counts_the_suspends_that_it_lives_through_and_no_earlier_one` in `crates/cli/tests/commands/system_calls.rs`, which feigns the suspend. It fails on the last release.
No machine was put to sleep, and the clocks of other systems and of browsers were not tested.

## Cost

After a suspend, that process's trace is ahead of the machine's monotonic clock by the time that it slept.

## What failed

The first attempt used that clock as it is. On a machine that had ever slept, no trace then lined up with the monotonic clock, as the format promises.
