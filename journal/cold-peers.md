# A peer that wakes cold

One machine of 32 cores held 150 races as processes on version 3, and [about 100](density.md) on version 5. A player over ICE takes [2.35% of a core](transports.md), against a goal of 1.5%
and a floor of 0.9%. **One layout of memory makes the lab's peers about an eighth cheaper, and is rejected: a real player would cost what it did. That goal is still missed.**

All figures are from three cores of a virtual Zen 5 machine, whose load was 40 to 110 on 32 cores. Compare only those of one row, which ran side by side.

## Where the time goes

`perf record -F 10000 skidline race scenarios/metro.toml --set seconds=12 --races 6 --floor`, in the `release` profile. The machine has no counters for cycles or misses, so causes are inferred.

| | % of samples |
|---|--:|
| the peers' own code | 67 |
| the kernel, for the peers | 22 |
| libc, with allocation | 7 |
| the launcher and checker; the threads that write to disk; the clock | 1.7; 1.0; 0.7 |

The profile is flat. Only three functions pass 1.1%: Ed25519's doubling 2.2, BLAKE3's compression 2.2, and `verdict::had` 1.9. The lab's bad network is no proxy, but part of each peer, and its largest functions add up to about 1%.
`Flag::is_raised` reads one flag, and takes 0.45%. A simulated race of 10 s takes 0.56 s with its checks, which is 0.7% of a core for each peer, warm and with no kernel and no checks of signatures.

## Tried

`skidline race scenarios/metro.toml --set seconds=10 --seed 1`. These are all runs, in percent of a core for each peer.

| | without | with | |
|---|---|---|---|
| One layout of memory for all peers (`setarch -R`): `release`, one race | 2.89, 2.94 | 2.54 | |
| The same: `dist`, four races | 2.78, 2.67, 2.62 | 2.39, 2.37, 2.28 | 12 to 14% less |
| The patch itself: `dist`, one race | 2.96 | 2.70 | 9% less |
| A heap on huge pages, by `GLIBC_TUNABLES`: `release`, one race | 2.89, 2.94 | 3.20 | worse |

Our reading is that a processor predicts branches by address, so peers with one layout train it for each other. [An earlier try](density.md#tried-and-not-kept) saw no gain, so it may depend on the processor.
[The patch](data/one-layout.patch) gives up address randomisation for the peers of `race`. But `race` is where a studio reads what its game costs a player, and a player has one peer on a machine, with its randomisation.
That figure would be a tenth too low, and no longer of a kind with version 3's. Whoever only wants more races at once can run `setarch -R skidline race`.

## What stands before the floor

- **The session's own work.** Even warm, a simulated peer takes more than the 0.6% that the goal leaves above the floor. [The largest parts that are left](cpu.md#after-holders) change what peers send or decide.
- **Running it cold.** A real peer's own code takes about three times as long as a simulated one's, spread over hundreds of functions.
- **The kernel**, which is set by seven datagrams each way in each frame.
- **ICE** adds 0.26% of a core to plain UDP's 2.09%. It was not profiled here.
