# The network model and the simulator

**Problem.** `sim` and `race` must put the session through the same network, or a figure from one says nothing
about the other; and 30,000 races of 60 s in 30 minutes on 32 cores leave 1.9 s of CPU for a race.

## Where the network model runs

- *A proxy process on every link* was not built. It would be one more wake-up for each datagram, and a part
  that many races pass through.
- *At each sender* is what we do. The price is that processes must agree without talking, so outages, spikes
  and held jitter are functions of the seed and the time since the launch. Tests check that another sender, and a
  restarted one, see the same spells.

Choices that the format leaves open:

- The uplink really serialises, so a datagram is late by its own length too: 100 bytes and their headers take
  1 ms at 1,000 kbit/s. That matters on `edge`, which has a third of a millisecond to spare.
- A datagram that is later lost or cut has still used the uplink.
- A spike holds datagrams after the uplink, so that they do go on together.
- `cut` and `delay` apply to what is sent while they are on, not to what is already in flight.
- A duplicate has its own draw of jitter and corruption.

## What the simulator charges

A wake-up costs `step_us` for each frame simulated and 50 µs for each public-key operation; `work_us` is that sum.
Datagrams leave after all of the wake-up's key operations and before its physics. Wake-ups are at least 10 µs
apart and otherwise punctual: there is no scheduling delay, and hashing and copying are free. A kill or pause that
falls inside a wake-up takes effect at its end.

## Speed

There is no global queue of datagrams. Each seat has a heap of those in flight, which move into its socket buffer
when someone looks, and their buffers are used again. Traces stay in memory as values, and become JSON only with
`--out`. Around a dummy session that sends 7 datagrams a frame and does nothing else, one `world` race took 69 to
75 ms and checking it 13 ms (3 runs, test profile). The rest of a race's time is the session's own.

With the first real session, which signs every frame, one `metro` race took 2.0 to 2.1 s and checking it 15 ms
(3 runs, release, on a machine busy with other work). That misses the 1.9 s. About two thirds of it is Ed25519, although
each signature is checked once for all eight peers, so the cure is fewer signatures and not a faster simulator.

## What the gate's races cost

Simulated races were half of the gate's 48,000 s of CPU, and the aim was to take 12,000 off with no change to any race. **That is missed:** the build gives about 3,000, and the source next to nothing.

**The profile is flat.** By `perf`, of a race of `home` in `release`, with what each calls:

| | % |
|---|--:|
| reading datagrams: tags and decryption 3, unpacking 3, `standing::complete` 6, checking claims and links 2 | 27 |
| sending them: tags and encryption 3 | 14 |
| deciding frames: the holders' prints 6, verdicts 3 | 13 |
| a beat's measurements and timers | 12 |
| making cells: Ed25519 3, chains 1 | 6 |
| receipts that could not be put down to one of those | 3 |
| the game and its screen | 5 |
| the simulator's own post, queues and choice of the next event | about 6 |
| the checker, with the replays | 2.5 |

Across those, BLAKE3 is 8%, `memmove` 5% and the allocator 2.5%. Three minutes of the table of bugs looked the same. The guesses were wrong:
no signature that the simulator has made is verified on the curve, so only the signing is left, and traces stay values. One race is in two rows of 373.
The study of a peer's cost had found 2% in bit sets, 2% in lazy prints and 6% in a fast path. The last two change what a race does. None was taken.

**The build.** Seconds of CPU for the races of six bugs of the table, on their first seeds. The programs ran side by side on a busy machine, three or six times. All keep debug assertions and overflow checks.

| build | s | saved |
|---|---|--:|
| the test profile, which is incremental | 17.1 to 19.3 | |
| `incremental = false` | 15.4 to 18.2 | 10% |
| and `opt-level = 3` | 15.2 to 16.6 | 12% |
| and thin link-time optimisation | 14.5 to 16.1 | 16% |
| fat instead, with one code unit | 13.7 to 14.8 | 24% |
| and for `x86-64-v3` | 13.3 to 14.2 | 26% |

An incremental build inlines nothing across crates that is not marked, so even `Frame - 1` was a call. A profile-guided build was not tried: the gate should test what users build.

**The checker's quorums** were found by trying every group of voters. It now keeps only the largest groups that get on, of which a calm race has one, and a test holds the two to the same answers.
With twelve seats neither shows in a profile. The study of 24 seats grew one group greedily for each seat, which can miss a quorum and so demand less.

**Tests on one core.** `cargo test` runs one program at a time, and each of the lab's waited for a test that ran up to 84 races in turn. Those now share them out with `on_all_cores`, and the table begins with its longest.
The tests of faults also opened every datagram a second time, for a tap that looked at none.
