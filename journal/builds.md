# Builds, the quick gate, and the split of the core

**The problem.** `release` had one code unit and thin link-time optimisation, so every change waited minutes for single-threaded work. The only gate was `.ci/run`, of 30 minutes.
The league and spectators needed the core's unstable `internals` to read a log.

**Profiles.** `release` is now Cargo's default, and `dist` has the old settings, for shipping and for figures. The default members are the three programs, so `cargo build --release` still makes all that `skidline` hands over to.
With `skidline` alone as the default, `skidline host` and `skidline league` would have stopped working after the documented build.

The README's first command, from an empty `target` on a quiet machine of 32 cores, alternately: 193, 206 and 194 s before, and 94, 118 and 100 s after. That is 0.52 of the time, where under half was wanted.
The CPU time is the same, about 890 s, so two cores gain nothing. What is left was not profiled.

**The split.** `skidline-protocol` has `base`, `protocol` and `replay` as they were, so no rule moved. `Stats`, `Debt` and `Least` stayed in `sync`: they are a peer's own, and `Stats` can't be built outside its crate.
About thirty methods that were private to the crate are now public, and hidden from the documentation where a game would see them. What spectators read of a node is `Node::insight`, with no feature.

The test that capped the core at 172 constants is gone. It led to one constant standing for several unrelated waits, and to bare literals.

**The quick gate misses its eight minutes.** `cargo test --workspace` alone takes 492 s on 32 cores, since cargo runs one test program at a time and many of them wait on a real clock. The builds come before that.
Running those programs side by side is the next thing to try.
