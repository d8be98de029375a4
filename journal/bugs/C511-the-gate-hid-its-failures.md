# C511. The gate's output hid what had failed, and two lanes could take one port

**State:** fixed. **Found by:** a review.

## How it showed
The excerpts of three failed runs showed a test that had passed. A run stopped at its first failed phase. Two lanes took TCP 18420 once in 450 runs.

## Cause
`--show-output` prints the same heading as a failure does. Each lane chose its own ports. The fuzzers were bounded by time, and Python's packages were not pinned.

## What was done
A step that passes prints only its counts, and a run goes on to its end and prints every failure last. Lanes have a loopback each.
Each fuzzer gets a fixed number of inputs, about twice what 30 s of a busy core gave. Python's packages are pinned, and installed before any race.

## Tests
`.ci/steps-test`.

## Cost
A run that fails takes as long as one that passes.
