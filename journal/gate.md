# Where the gate's time goes

**The problem.** The gate took 50 minutes on version 6, and was expected to take over 60 with holders, ICE and parties. Nothing recorded what each step took. The aim is 30 minutes on 32 cores, with no test dropped.

**It takes 34 minutes now, so the aim is missed by four, and no three runs in a row have passed.** The machine works for 56,700 s, which would fill 32 cores for 29.6 minutes, so no order alone leaves any room. Each step prints when it began, its seconds and its CPU, and the run ends with its longest path.

## Every run

All are of a fresh clone, on 32 virtual AMD EPYC cores. All but the third had the crates and most of Debian's packages already downloaded.

| commit | minutes | outcome |
|---|--:|---|
| `24ff8ede` | 47 | **Failed.** Other work had up to two thirds of the machine, and its searches, `population` and `versus` were ended by hand. Five rows of the table failed, two tests of the lab, one browser test, and two drawn races. Four rows, the tests and the races were mended in the rules or their demands, and one row is a known issue again. The browser test had [a race of its own](join/lobby-and-page.md) |
| `27e72b3a` | 43 | **Failed** twice. A struct had a fifteenth field. A stranger's test copied a folder before SIGSTOP had stopped every thread of its player. Work at idle priority shared the 12 cores of the virtual clock |
| `a03e029d` | 45 | **Failed.** The world `deserted` waited 50 s for words that come only after 60. It had passed when a busy machine stretched that wait |
| `e787e718` | 45 | **Passed,** in the old order, without the league at scale |
| `3a327e01` | 27 | **Failed,** in the new order, and its table, `smooth` and two searches were ended by hand. C's layout pin, the fuzzers and the audit failed, by [changes to the core](unreleased.md). Three lanes were wrongly taken for failed |
| `d7e399dc` | 33 | **Failed** in one test of 60 steps: a summary's JSON had grown past 300 bytes. That is mended in the product |
| `34e85cc2` | 34 | **Passed,** in CI, in the new order |
| `b53f7945` | 41 | **Failed** in one step, the table, in three races: [what became of them](unreleased.md#how-the-rest-came-in). Other builds and tests ran beside its first 14 minutes, and the machine worked for 73,300 s. The table took 12,000 of them, `smooth` 9,400, the tests' build 7,000 and the tests 4,300 |
| `b0de102f` | 38 | **Failed** in one world of `.ci/nat`, [by chance](#chance-failures). Other work took about a third of the machine, and the table, `smooth` and the searches were ended by hand |
| `ffa41f8d` | 34 | **Passed,** all 61 steps, with the machine to itself |

## The run of `ffa41f8d`

| phase | from and to, s | CPU, s | at full cores, s | what it waits for |
|---|--:|--:|--:|---|
| builds | 0 to 758 | 19,100 | 600 | Cores |
| races on the real clock, on 20 cores | 758 to 1,524 | 4,300 | 135 | The clock, in six waves |
| the README's tests, on 12 cores | 758 to 1,887 | 3,800 | 120 | One test program at a time |
| the virtual clock, in the gaps | 480 to 2,047 | 26,600 | 830 | Cores |

Another 3,000 s are of processes that end with their namespace, and of the system. The cores were idle for 8,800 s. The table (11,800 s of CPU) and `smooth` (9,000) were last, and ended within 5 s of each other. Then come the tests' build (5,500), the release build (2,700) and the ports (2,700).

## The run of `b0de102f`

| phase | from and to, s | CPU, s | at full cores, s | what it waits for |
|---|--:|--:|--:|---|
| builds | 0 to 842 | 20,200 | 630 | Cores |
| races on the real clock, on 20 cores | 844 to 1,700 | 4,600 | 145 | The clock, in six waves |
| the README's tests, on 12 cores | 844 to 2,186 | 3,900 | 120 | One test program at a time. Three of the lab's take 625 s, on the virtual clock |
| the virtual clock, in the gaps | from 536 | not ended | | Cores |

The waves took 47, 110, 131, 241, 70 and 257 s: the first race, the sleepers, NAT with the strangers, the browsers, the mix, and the audit with the drawn races.

## Chance failures

Each of the last runs had failed in another place. So the steps on the real clock were read, and then repeated on `b0de102f` and its mends for 45 minutes, several at once on 11 cores, each in its own namespace. The gate gives them 20 and 12. [The league's tests](the-leagues-tests-and-chance.md) have their own page.

### What was mended

| what failed | how often | cause | mend | afterwards |
|---|---|---|---|---|
| `offline`: two guests said "6 links direct" for a whole race | Once, in the gate. Of 624 pairs that were made to dial each other at once, 59 had an end that showed no link, while datagrams flowed both ways | The pair has two connections. iroh selects one path for both, which the one in use may lack. `Links::path` took that for no link | **The product** names the oldest path then, on which QUIC sends | 0 of 624. The new test failed 12 of 15 before, and 0 of 135 since |
| A stranger's test: a second player took a racing guest for frozen | 1 of 3 runs of the step | By its files' times, the seat's lock had no stamp for its first 3 s. Its thread first looked at every file in the folder of locks, and there were about 16,000 | **The product** does that on another thread | The new test holds that look up for ever. It fails before, and passes since |
| Two tests of `.ci/relays` asked for a link's path as soon as a race was heard | 1 of 9 runs, and both in the overloaded one below. On one starved core, 1,579 of 2,473 ends were heard first | A race's datagrams need only a pair that has answered. The link also needs DTLS and SCTP | The tests wait for the link, and demand the same path | 0 of 12 runs |
| A relay that throttles was never named | 1 of 4 runs of the step. Alone 0 of 190, but three took 29 to 45 s of the 60 | The test slept 16 ms between beats. Woken late, it sent too little for the relay to drop enough | Beats keep to 60 a second, as a race's do | With each sleep 14 or 24 ms late, 5 of 6 failed before, and 0 of 6 since |

The first two causes were each reproduced by themselves, and neither was seen in the act in the run that failed.

**Wrong guesses.** The two guests' missing link was first taken to be the one between them. No pair of the 624 lacked it at both ends, so more likely each lacked one to a bot. And sleeps that were 4 or 8 ms late did not make the throttled relay's test fail.

### The repeats

| step or test program | runs | failed |
|---|--:|--:|
| `skidline-net`, each of ten programs | 6 to 9 | 0 |
| iroh, WebRTC, watching, `ranked`, `online`, the launcher and C's unit tests, each program | 6 to 8 | 0 |
| the guide's, each of five | 6 to 12 | 0 |
| `parties` | 14 | 2 |
| `commands`, and its ignored tests | 2 and 6 | 0 |
| C and C#, and their four newest tests alone | 8 and 4 | 0 |
| packages, ports, rapier, fixtures, heavy loss, `hitch`, and the report with the gate's own tests | 6 each | 0 |
| Bevy | 4 | 0 |
| `.ci/relays`, before and after both mends | 9 and 12 | 2 and 0 |
| `.ci/nat`, and its four newest worlds | 3 and 7 | 1 and 0 |
| `.ci/strangers`, and its newest test | 3 and 7 | 2 and 0 |
| `.ci/browsers`, and its two newest tests | 1 and 7 | 0 |
| the rig, `dropout`, the audit, the drawn races, the mix | 3, 3, 2, 2, 1 | 0 |
| the 100 drawn races, simulated on their own seeds with other draws of the network | 6 | 0 |

So few runs find only what fails often. Beside those that were mended, these failed, each while two heavy steps shared the 11 cores:

- **`parties`,** twice: a second launch was not kept out, or did not know that it had passed one. Either the look at the lock files or a stall of half a second does that. It was not told which.
- **Three worlds of `.ci/nat`,** in one run. In two, the relays did not answer for seconds and seats dropped out. In `ice_throttled` three players ended with an error, which was not traced.
- **A paused spectator.** Its link took until frame 1,201 of 1,500, so the pause outlasted the feed. Alone it passed 28 of 28, and those that were looked at watched from frame 0.

A first try ran everything at once, with 600 to 850 threads waiting for a core. 8 of its 49 runs failed, five of them where a lock let a second launch in. One whole run of the browsers was lost to a program that had been copied without its page.

### What is left

- **A lock lets a launch in if its thread stalls for half a second.** That is by design, and about ten tests need it not to happen.
- **The search for a hider's address** looks for four patterns of four bytes in 3.6 MB that is mostly ciphertext. So it finds one by chance in about 1 run of 300. Leaving out the race's own datagrams would make that 1 in 900, and the test weaker.
- **A drawn race has its rivals' outages from its seed.** Number 76 is flagged on 4 of 40 other seeds, for [R8](bugs/R8-steady-seat-put-out.md), and on its own in 0 of 30. A change of the draws deals that anew.
- **The disk** was no cause here: a write and sync in each second of the gate took 0.5 s at most, during the builds.

## The run of `d7e399dc`

| phase | from and to, s | CPU, s | at full cores, s | what it waits for |
|---|--:|--:|--:|---|
| builds | 0 to 795 | 20,000 | 625 | Cores |
| races on the real clock, on 20 cores | 795 to 1,540 | 5,100 | 160 | The clock, in six waves |
| the README's tests, on 12 cores, up to the failure | 795 to 1,802 | 3,500 | 110 | One test program at a time |
| the virtual clock, in the gaps | 528 to 1,978 | 23,000 | 720 | Cores |

The dearest steps are the table (9,200 s of CPU), `smooth` (8,300), the tests' build (5,900), the release build (3,000) and the ports (3,000). The same steps cost about a quarter more CPU than in the run of `e787e718`: building the relay, which did not change, took 638 s for 489. The cause is not known.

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

Those are of the old order. The new one has not been measured change by change:

- Builds come first, and the virtual clock runs under `SCHED_IDLE`. While races run on the real clock, it is moved to the other 12 cores.
- The README's tests run beside those races, and no longer before them.
- The table has a profile of its own, and nothing is incremental. [The simulator's page](simulator.md) has what each saves in a race. The tests' build rose from 3,500 s to 5,900, with the league's tests, so that may be a loss.

## What failed

- **Knowing a lane by its process's id.** Ids wrap round within minutes, and once Bash has given one to another child it forgets the lane's status. A lane now leaves its status in a file.
- **The sleepers on 12 busy cores.** Worlds stalled for up to 90% of a race, and the league answered 503. A second copy of the wave ran beside them by mistake, and passed on the other 20. They now have the whole machine, in two waves, which costs about 100 s.
- **Idle priority as a way to share the machine.** With `sched_autogroup_enabled`, each shell is a group with an equal share, so `nice` and `chrt --idle` count only within it. Write to `/proc/self/autogroup` too.
- **A test that a seat's holder doesn't yet know that it was passed over.** It failed once in some dozens of runs. The holder's thread looks every 500 ms, and a launch passes it after 3,005 ms, so the sixth look and the launch were milliseconds apart. The product did what it says. The test now asks that before the launch, and afterwards holds both the look without a beat and the word that only a beat gives.

## What stands in the way of 30 minutes

CPU: 30 minutes of 32 cores are 57,600 s, and the run needs 56,700. None of these has been tried. The first would gain most, and was left because it makes [chance failures](#chance-failures) likelier.

1. Let the virtual clock have the idle time of the 20 cores too, which is some thousands of seconds. Most tests on the real clock have passed beside a load of 200 at the lowest priority, but two failed once each.
2. Optimise less in the tests' build: only the crates that a race runs through need it.
3. Build `smooth` as the table is built. A profile-guided build would save a quarter, but needs a matching `llvm-profdata`.
4. The README's tests end at 1,887 s, so they are the next longest path. They stop at the first program that fails, since they must run as written.
