# The bindings in version 7

C, C# and Bevy had each been changed twice: by the fixes of `054b4d11`, and by the parties, effects and leavers of `f667d6cb`.
Most hunks wanted both. The faults were where a fix's rule had never met the new code.

## Fixes that did not reach the new code

| rule | where it was lost | test |
|---|---|---|
| A handle is busy until its free returns | A party left the table before it said goodbye. In C#, a second `Dispose` could then free the callbacks under the transport's thread. `Table::free` and `Callbacks.End` now serve peers and parties alike | `APartyIsBusyWhileItIsDisposedOf` |
| What a callback throws comes back once (D660, R1080) | With `RunsOnAnyThread`, `Dispose` does not wait, so nothing threw it. `Leavers.Wait` does now. `Party.Dispose` was silent too | `WhatAGameThrowsOnAnyThreadComesBackOnce`, `WhatAPartysTransportThrowsComesBackOnce` |
| A game that has caught an exception can join again at once | With `RunsOnAnyThread` even that peer, and one that was done, went to another thread with its port | `APeerThatNobodyNeedsIsGoneWhenDisposeReturns` |
| No callback waits for its own peer | `Leavers.Wait` joined its own thread. In C a free that blocks was counted as a leaver, so `skidline_leavers_wait` in its `step` never returned | `AGameThatDisposesOfItsLeaverDoesNotWaitForItself`, `a_game_whose_free_blocks_does_not_wait_for_itself` |
| The key's lock comes before the port (D238, R666) | A party in C took none. It now begins a `Launch`, and a peer a `Seating`. A party that was frozen and replaced is told by `skidline_party_poll` | `launches.c` |
| No program gets a struct of another size (D266) | Three structs grew under `_v2`. There are 23 functions named `_v3`, and the eight of `_v2` refuse | `tests/v2/`, which has the release's header |

Each was seen to fail or hang with its mend taken out. Of the two tests of a game that throws on any thread, that was `DisposingLeavesPolitely`, which comes first.

Bevy keeps `Constants` and `vacate`, and `Tenant` is gone. Its test of two games that take turns passes unchanged. Effects are read from the same messages that are drained after a rollback, so W209's test now counts them too.

## Programs of the release

- `race.c` and `Rowing.cs`, built with the release's header and binding, say "compile it again" on this library. Their source compiles unchanged against the new ones, as does the release's `Misuse.cs`.
- The release's guide (UDP, league, lab, WebRTC), the examples in the pages of `sync`, `watch` and Bevy, and `snowballs` without its window pass `cargo check` on these crates, unchanged.
- Twelve reproducers of the bindings' bugs hold, on the release and here.

## Tests that a busy machine could fail

**The C programs compiled on the real clock.** Their tests call `cargo build`, which inherited `CARGO_PKG_*` and `CARGO_MANIFEST_DIR` from the test. Ring's build script watches those, so ring, rustls, `webrtc`, `party` and `c` were built again beside the races, and again by the next command outside a test. The variables are now removed.

**Rapier's nudge.** Three copies of the test and eight spinning loops on one core: it failed in 2 runs of 3, with seat 0 removed as divergent. A state over 32 KiB is first played again, which goes wrong again, and must then be fetched before the next checkpoint. That is 2 s, and the rule is meant.

| tried | outcome |
|---|---|
| Stop nudging at `Event::Diverged` | 3 of 6 fail alike: that event comes only once the right state is there |
| Stop at the first repair | 12 of 12 fail: the exact frame is known only if playing again goes wrong alike, so the report says 180 to 210 |
| Demand the repair on a virtual clock. On the real one, allow the removal only after 2 s of waiting for a core | 12 of 12 pass with four copies to a core, 4 of them by that allowance. Chosen |

**The packages' debug builds** take 23 s of CPU in 48 s. They passed at a load of 130, and on one core with eight spinning loops, so they are unchanged.

## What the builds cost

Seconds of CPU with no compiler cache, on 32 cores at a load of 15 to 220. Each is one run, and Bevy's and rapier's are sums of their parts.

| step | CPU |
|---|--:|
| `.ci/ports build`, all at `opt-level=1` | 3,770 |
| the same, with only what a race runs through optimised | 2,210 |
| `.ci/bevy build` | about 870 |
| `.ci/rapier build` | about 860 |
| `.ci/libraries`, with both builds of `.ci/packages` | 650, and 140 for its two tools |

Without optimisation iroh's two DLLs failed to link, with 93,561 exports, until MinGW was told to export nothing unasked. That flag can't be given to one package, whose build script gets it too.

No folder is shared. Each step has another compiler, target, set of features or source of the libraries, which is what it checks, and cargo runs one build at a time in a folder.
