# Mutation testing of the core

Nearly all of the core's cover came from whole simulated races. They say that the promises held, but not that a given
check is ever needed to hold them. `cargo mutants` (27.1.0) damages one expression at a time and sees if a test notices.

    .ci/mutants units -j6     # the library's unit tests, unoptimised: 1 to 3 s a mutant
    .ci/mutants races -j6     # what is left, against the session's and the lab's races: 70 to 100 s a survivor
    .ci/mutants model -j6     # what is left in the rulings, against the model check

With over 3,000 mutants, racing each would take tens of core-hours, and a failed race doesn't say which rule broke. So
unit tests came first: `crates/sync/src/tests/` takes each rule to its boundaries, and `src/session/tests/` puts one
session into each situation by hand. There are 229, and they run in under a second. The runs below were sharded over 80
cores on ten machines (`--shard`, with `-- -- -Zunstable-options --fail-fast`), and took 36 core-hours in all.

## Quorums, seals, signatures, rollback and rejoining

At `5e55915`, after two earlier runs whose survivors got tests.

| | Mutants | Don't build | Caught by unit tests | Hang them | Caught by races | Survive |
|---|--:|--:|--:|--:|--:|--:|
| `rulings/` | 487 | 90 | 391 | 3 | 0 | 3 |
| `signing`, `roster`, `link/packet` | 113 | 15 | 97 | 0 | 0 | 1 |
| `inputs/` | 190 | 41 | 122 | 26 | 0 | 1 |
| `checkpoints`, `result` | 161 | 25 | 135 | 0 | 0 | 1 |
| `timeline` | 54 | 12 | 38 | 4 | 0 | 0 |
| `rejoin/`, `session/recover` | 404 | 66 | 332 | 4 | 0 | 2 |
| `session/{docket, rule, messages, ending}` | 405 | 77 | 322 | 2 | 2 | 2 |
| `session/{receive, race}` | 216 | 40 | 139 | 8 | 23 | 6 |
| All | 2,030 | 366 | 1,576 | 47 | 25 | 16 |

A hang is 20 s against a usual 1 s, and counts as noticed. The loop that never ends may be the library's, or a test's
that waits for a stream to grow. The 16:

| Mutant | Its test, or why it has none |
|---|---|
| `resume_if_foregone`: `&&` to `\|\|` | Now caught by `the_shortcut_is_not_taken_by_a_peer_that_knows_of_a_cheat`. |
| `is_out_of_touch`: always true | Now caught by `only_a_seats_admitted_life_counts_toward_being_in_touch_with_a_quorum`. |
| `quorum`: `< 4` to `<= 4` | No change: both formulas give 3 of 4. |
| `lock_allows`: `>` to `>=` | No change: the polka of the locked round is for the locked value, which is allowed anyway. |
| `Checkpoints::certify`: `<` to `<=` | No change: an equal frame has been turned away just before. |
| `forget_before`: `>` to `>=` | No change: it forgets no frames. |
| `ahead_in_line`: `<` to `<=` | No change: this peer's own seat is not among those compared. |
| `clock_bounds`: the lobby's floor (3) | No change: the clock starts there, and the ceiling holds it there. |
| `CheckedSignatures::check`: `>=` to `<` | The cache forgets sooner. That costs time, and changes no answer. |
| `Fetch::receive`: the length guard always true | It differs only if a quorum certified a false size, and then panics. No honest vote does that. |
| `Lateness::beat`: `>` to `>=`; `beat`: `<` to `<=` (2) | They differ only when a smoothed float, or a silence in microseconds, equals its threshold. |
| `note_margin`: the deadline's sign; `note_growth`: `!=` to `==` (2) | Real gaps, but in smoothness: when inputs are sent twice, and the screen's cushion. They decide nothing that is settled or signed. |

## What the earlier runs showed

The first, at `14bb4d0` with 180 unit tests, left 36 of these modules' 1,923 mutants after the races. Thirteen were
of the kinds above, 22 got tests, and one was dead code: a readmission cut its stream at the new term's first frame,
but no stream can reach that far, since voters accept only a frame beyond the last term. It is gone. No mutant showed a bug.

The gaps that mattered most, which no unit test or race had noticed:

- following a leader because a polka backs *some other* value (`choice`);
- counting a seal from a seat that was already suspended toward a cut (`suspension`);
- not bounding how far a peer signs past its settled frame (`clock_bounds`);
- loading a snapshot beyond the inputs held, and then waiting for older ones (`load`).

The second, at `1662121`, ran the unit tests only. It left 58. The new ones among them lay in fixes made since the
first, and got unit tests too.

## The rest of the library

Run once, at `14bb4d0`, and not gone through one by one.

| | Mutants | Don't build | Caught by unit tests | Hang | Caught by races | Survive |
|---|--:|--:|--:|--:|--:|--:|
| The rest of `link/` | 453 | 54 | 79 | 0 | 203 | 117 |
| `session/{send, serve}` | 229 | 46 | 0 | 0 | 106 | 77 |
| `pacing`, `screen` | 213 | 10 | 81 | 1 | 83 | 38 |
| `replay/` | 91 | 17 | 1 | 0 | 0 | 73 |
| The rest of `session/` | 79 | 19 | 10 | 0 | 29 | 21 |
| Everything else | 163 | 34 | 60 | 5 | 46 | 18 |
| All | 1,228 | 180 | 231 | 6 | 467 | 344 |

The survivors in `link/mod`, `session/mod` and `session/serve` were read, and some did bear on safety. The whole of
`write_audit`, which turns differing inputs into a proof, could be deleted. A repeated datagram could be read twice, and a
restarted process could count as its seat's admitted one. Those, the status, what a removed seat is offered and the limit
on old inputs have tests since `273fae0`. A rerun there of `write_audit`, `Link::{open, change_life, is_life}`, `heard`,
`status`, `screen` and `waiting_for` left six: four move the length of a list by one or two, one moves a packet's fill by a
byte, and one forgets where digests last agreed, so that an audit sends more than it needs.

## Not run

- The tests of the commands, the C interface and the sockets, the fuzzers, the fault search and the smoothness targets
  of `.ci/run`. Replays are tested through the commands, so their 73 say little.
- The model stage, since the unit tests left it one mutant, which changes nothing. In a trial on the ten mutants of
  `lock_allows`, the model's quick cases missed that one and three that weaken or tighten unlocking, which unit tests catch.
- A whole run after `5e55915`. The session has since been split (`race` is now `beat`, `sign` and `simulate`, and `start`,
  `removal` and `readmission` came out of `docket` and `recover`), and later changes to it have not been mutated.
- What the tool can't do: it changes operators and return values, but no constant, and drops no single call.
