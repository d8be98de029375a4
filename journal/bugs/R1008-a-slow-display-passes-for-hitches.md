# R1008. A duellist whose game refreshes once a second loses the result

**State:** fixed. **Found by:** a tester. It came of a fix for [W24](W24-a-glitch-that-nobody-contradicts.md).

## How it showed
In a duel of 10 s with 1 ms of physics and no fault, one game refreshed at 1 Hz, as a hidden window does. The race crawled and ended `no_quorum`, in 4 of 4.

## Cause
A rerun that met a hitch was not timed. That took it that hitches are rare. Under 4 Hz every gap between refreshes is one, so the reruns never stopped, and each got a few frames a refresh.

## What was done
One or two hitches excuse a slow rerun, and more do not (`Recovery::handle_beat`). They are counted for each rerun, so that a long race does not use them up.

## What is left
Such a duel still crawls, and is lost with 2 ms of physics, as in the last release: `Display::period` learns under 1% a refresh.

## Tests
The R1008 row of `crates/lab/tests/bugs/table.rs`, which had no result on 4 seeds of 4. `a_slow_rerun_is_excused_by_a_hitch_or_two_in_it` in `crates/sync/src/recovery/tests.rs`.

## Cost
Three hitches in one slow rerun end a duellist's reruns, as a busy machine does (W24).
