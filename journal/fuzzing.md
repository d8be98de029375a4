# Fuzzing, and memory under a flood

> The finds about farewells and promises were in the first design. Leaving is now a mark, which the roll reads
> ([roll.md](roll.md)).

The liars of `liars.md` try attacks that we had thought of. A fuzzer is for the rest. Random datagrams never get past
the tag, so one target holds a real key.

    fuzz/run 240                      # all the targets, side by side; `.ci/run` gives each a fixed number of inputs
    cargo test -p skidline-fuzz       # every finding below, and the floods

| target | input | what must hold |
|---|---|---|
| `stranger` | raw bytes, and overheard datagrams altered, cut short or misdirected | nothing is accepted, checked or changed |
| `hostile` | a script for one seat: 19 kinds of part, correctly tagged and signed, new lives, replays, silence and time | the race is run to its end: every honest peer has the same result, and none is removed or blamed |
| `result` | mutations of three genuine files: a removal, and each kind of proof | whatever verifies has the genuine statement |
| `lobby` | a script of hostile guests for a room, of changed notices for a guest, and of changed links | no panic; an honest guest's notice fits a letter and is never spoilt; nothing that is shown has control characters |
| `webrtc` | a script for a rival or a stranger with a real `str0m`, which changes its descriptions, its STUN and DTLS datagrams, and the SCTP inside | no panic gets past its connection, and an honest link of the same endpoint still carries |

The first two meet real sessions in six phases: lobby, countdown, racing, sealed, rejoining and finishing.

It is libFuzzer on stable Rust. `cargo-fuzz` was not tried: all we need of it is four compiler flags, and
`fuzz/instrument` gives those to our own crates only. Overflow checks are on. There is no sanitizer, as the library has
no unsafe code.

`str0m` draws its own keys, so with `FUZZ_SEED` the scripts of `webrtc` come from the seed alone, and coverage does not steer them. It is not instrumented either. STUN and TURN servers' answers,
the introducer's own end, tickets and a browser's WebRTC are not fuzzed. In five minutes on a busy machine `lobby` ran 53,000 scripts, and three of `webrtc` ran 34,000, with no find.
`lobby` had found [D25](bugs/D25-a-host-names-the-race.md) in its first hundred. About seven random scripts in ten get the rival's data through to the endpoint.

## Runs

On a busy machine, with `hostile`'s corpus carried from run to run. Its counts include replaying that corpus.

| target | commit | cores × seconds | executions | edges reached |
|---|---|---|---|---|
| `result` | `994e780` | 1 × 120 | 2,473,969 | 2,683 of 21,636 |
| `stranger` | `427b0fe` | 1 × 240 | 58,177,920 | 3,604 of 18,385 |
| `hostile` | before `994e780` | 3 × 141 | 4,409 | 6,723 |
| `hostile` | `994e780` | 2 × 120 | 7,865 | 6,697 of 18,539 |
| `hostile` | `427b0fe` | 3 × 240 | 15,014 on the two that ran on; one crashed | 6,812 of 18,497 |
| `hostile` | `3442406` | 4 × 150 | 8,936 on the two that ran on; two crashed | 6,862 of 18,499 |

The totals count every edge compiled in, with the standard library's generics, formatting and panics. Line coverage was
not measured. Most of what `stranger` reaches is the setting up of its races.

**`hostile` is far from exhausted.** A session can't be cloned, so each input runs a whole race: 30 a second. Coverage
was still rising, and the last run still found a bug.

## Found

Each has a test in `fuzz/tests/attacks.rs` that failed without its fix.

| by | what one seat could do | fix |
|---|---|---|
| `hostile` | Say farewell during the countdown. Peers promised a negative frame, which nobody accepts from a leader, and the race ended `no_quorum`. | No such frame is proposed. |
| `hostile` | Report a height of 2³² − 1, which overflowed in a rejoining peer: a panic where overflow is checked. | It saturates. |
| `hostile` | Make its own session sign inputs without end, with a distant farewell. | A leaving peer signs at most 15 s ahead. |
| reading | Show one peer two long runs, whose proof fitted no datagram. The victim stopped, could tell nobody, and got no result. | A run has at most 40 spans. |
| reading | Vote wrong hashes behind a distant farewell. Nobody would remove it, everyone stopped at its third checkpoint, and the race ended `no_quorum`. | A convicted seat isn't waited for. |
| reading | Claim a new life in every datagram. Each earned a resend that ignored the uplink: 497 kB in 200 ms from a peer woken by each. | At most one in 100 ms does. |

The fuzzer had its first run on code that still had the last two, and saw neither. The second takes three messages that
fit together, and nothing in `hostile` measures upload.

Three alarms were the harness's own. Twice libFuzzer learnt a genuine datagram from a comparison in `stranger`, and sent
it. And four seats can't start without the liar, so the lobby now has six.

## Memory

`fuzz/tests/memory.rs` counts the heap of four sessions while one is sent 17,280 datagrams in 36 s, for each kind of
part alone and for all together. The second half's peak may not exceed the first's by 8 bytes a datagram.

| flood | peak, KiB |
|---|---|
| none | 554 |
| junk and replays | 555 |
| the worst of the 19 kinds (votes) | 598 |
| the longest run for every frame, a minute ahead | 5,079 |

Floods that equivocate void the race at once, and then measure a session that has ended. That showed one slow growth,
274 to 379 KiB: it went on storing inputs, up to the same limit of a minute. It now takes none. The first ceiling tried
was a guess of 512 KiB, below what a calm race uses; it is now the calm race plus 128 KiB, and the calm race
itself may neither grow nor pass 1,024 KiB. That was 640 until sessions kept their rolls (`roll.md`). A flood of knocks
now earns a dozen terms, takes 213 KiB more, and is allowed 256.
