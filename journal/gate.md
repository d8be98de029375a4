# Where the gate's time goes

**The problem.** The gate took 50 minutes on version 6, and was expected to take over 60 with holders, ICE and parties. Nothing recorded what each step took. The aim is 30 minutes on 32 cores, with no test dropped.

**It takes 43 minutes now, so the aim is missed.** Its steps use 42,800 s of CPU, which would fill 32 cores for 22 minutes. Each step prints when it began, its seconds and its CPU, and the run ends with its longest path.

## Every run

Both are of a fresh clone, on 32 virtual AMD EPYC cores, with the crates and Debian's packages already downloaded.

| commit | minutes | outcome |
|---|--:|---|
| `24ff8ede` | 47 | **Failed.** Other work had up to two thirds of the machine, and its searches, `population` and `versus` were ended by hand. Five rows of the table failed, two tests of the lab, one browser test, and two drawn races. Four rows, the tests and the races were mended in the rules or their demands, and one row is a known issue again. The browser test had [a race of its own](join/lobby-and-page.md) |
| `27e72b3a` | 43 | **Failed** twice. A struct had a fifteenth field. A stranger's test copied a folder before SIGSTOP had stopped every thread of its player. Work at idle priority shared the 12 cores of the virtual clock |

Both of the last are mended. After that the digest of 200 seeded races was the same, and the lints, the tests of `sync`, the doc tests and all 82 strangers passed. The test programs that the failure had cut off passed too. **No whole run has passed yet.**

## The run of `27e72b3a`

| phase | ends at, s | CPU, s | at full cores, s | what it waits for |
|---|--:|--:|--:|---|
| builds, and the short suites of the virtual clock | 1,047 | 21,700 | 680 | Cores. The long suites have the rest of them |
| the long suites, beside that and the next | 1,516 | 13,000 | 410 | Their 12 cores |
| the README's two commands, and the fuzzers | 1,913 | 3,900 | 120 | **One test program at a time.** Four of the lab's take 430 s of it, on the virtual clock |
| two waves of races that mostly sleep | 2,130 | 1,200 | 40 | The league's tests on PostgreSQL, and then the strangers |
| browsers | 2,298 | 500 | 15 | Two tests that sleep for 168 s |
| the mix, the audit and the drawn races | 2,584 | 2,400 | 75 | The real clock, in turn |

CPU leaves out processes that end with their namespace. These are the steps of over 20 s, or 100 s of CPU:

| step | from, s | for, s | CPU, s |
|---|--:|--:|--:|
| `long_suites` | 1 | 1,515 | 13,045 |
| `.ci/python` | 4 | 111 | 19 |
| `cargo build --release --workspace` | 4 | 172 | 1,908 |
| `cargo clippy --workspace --all-targets` | 4 | 250 | 484 |
| `.ci/install relay` | 4 | 323 | 436 |
| `.ci/rapier build` | 4 | 833 | 899 |
| `.ci/bevy build` | 4 | 842 | 930 |
| `cargo test --workspace --no-run` | 4 | 844 | 3,416 |
| `.ci/browsers build` | 4 | 998 | 570 |
| `.ci/libraries` | 4 | 1,000 | 888 |
| `.ci/ports build` | 4 | 1,043 | 2,231 |
| `cargo run --release -- --help` | 176 | 41 | 172 |
| `smooth` | 217 | 438 | 6,740 |
| `population` | 655 | 31 | 581 |
| `skidline search --races 600 --seed 1` | 712 | 188 | 754 |
| `cargo build -p skidline-c` | 848 | 164 | 612 |
| `skidline search --wide --races 300 --seed 1` | 900 | 19 | 329 |
| `skidline search --endings --races 300 --seed 1` | 919 | 12 | 197 |
| `skidline search --responsive --races 200 --seed 3` | 931 | 16 | 208 |
| `fuzz/build` | 1,012 | 26 | 224 |
| `fuzz/run gate` | 1,047 | 224 | 555 |
| `cargo test --workspace`, **failed** | 1,059 | 854 | 3,324 |
| `.ci/heavy-loss` | 1,913 | 25 | 6 |
| `.ci/ports run` | 1,913 | 38 | 8 |
| `.ci/bevy run` | 1,913 | 41 | 11 |
| `skidline race scenarios/more/hitch.toml --races 2 --seed 1` | 1,913 | 45 | 23 |
| `skidline race scenarios/dropout.toml --races 8 --seed 1` | 1,913 | 46 | 146 |
| `.ci/packages run` | 1,913 | 48 | 31 |
| `.ci/relays` | 1,913 | 53 | 7 |
| `.ci/league-faults` | 1,913 | 61 | 154 |
| `cargo test --workspace --test commands -- --ignored` | 1,913 | 70 | 11 |
| `cargo test --workspace --test programs -- --ignored` | 1,913 | 77 | 96 |
| `tools/rig/run --short` | 1,913 | 81 | 100 |
| `.ci/league` | 1,913 | 98 | 118 |
| `.ci/nat` | 2,011 | 88 | 405 |
| `.ci/strangers`, **failed** | 2,011 | 119 | 129 |
| `.ci/browsers run` | 2,130 | 168 | 491 |
| `skidline race scenarios/*.toml --races 50 --seed 1` | 2,298 | 67 | 1,018 |
| `tools/audit/run --races 32` | 2,365 | 83 | 488 |
| `race_drawn --races 100 --seed 2` | 2,448 | 136 | 876 |

## What was done

| change | gain by itself |
|---|---|
| Strangers from a queue, longest first | 119 s, where three fixed lanes added up to 388 |
| Browsers from a queue, weighed by their tabs | 168 s for all 62, which is the longest test. They went in three goes |
| NAT worlds from a queue, 17 at once | 88 s for 35 |
| The first race shares the workspace's folder | 172 s of CPU, where a folder of its own builds 560 units again. The workspace's 602 take 1,908 s |
| The ports optimise only what a race runs through | 2,210 s of CPU, from 3,770 |
| `heavy-loss` runs among the sleepers | 25 s. It opened as many connections at a load of 50 |
| The long suites keep to 12 cores, beside the README's tests | 470 s of them are off the longest path |
| The fuzzers run there too | 160 s |

## What failed

- **The sleepers on 12 busy cores.** Worlds stalled for up to 90% of a race, and the league answered 503. A second copy of the wave ran beside them by mistake, and passed on the other 20. They now have the whole machine, in two waves, which costs about 100 s.
- **Idle priority as a way to share the machine.** With `sched_autogroup_enabled`, each shell is a group with an equal share, so `nice` and `chrt --idle` count only within it. Write to `/proc/self/autogroup` too.

## What stands in the way of 30 minutes

The first 17 minutes have full cores, and the other 26 mostly don't. None of these has been tried.

1. `cargo test --workspace` takes 854 s and uses four cores on average. It could begin as soon as it is built, or have the sleepers beside it.
2. `smooth` takes 6,740 s of CPU before any step on the real clock may begin. On the virtual clock's cores it would fill those that are idle later.
3. The last three steps take 286 s in turn, and the browsers 168 s, on a few cores each.
4. `cargo test` stops at the first program that fails, so one failure hides the later ones. It is the README's command, and must run as written.
