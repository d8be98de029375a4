# Mutation testing of the core

> This run was on the first design. Its court, lateness and windows gave way to the roll ([roll.md](roll.md)) and to simpler
> seals ([seals.md](seals.md)).

Nearly all of the core's cover came from whole simulated races. They say that the promises held, but not that a given
check is ever needed to hold them. `cargo mutants` (27.1.0) damages one expression at a time and sees if a test notices.

    .ci/mutants units -j6     # the library's unit tests, unoptimised: 1 to 3 s a mutant
    .ci/mutants races -j6     # what is left, against the session's and the lab's races: 70 to 100 s a survivor
    .ci/mutants model -j6     # what is left in the rulings, against the model check

With over 3,000 mutants, racing each would take tens of core-hours, and a failed race doesn't say which rule broke. So
unit tests came first: each module's `tests.rs` takes its rules to their boundaries, and `crates/sync/src/node/tests/` puts one
session into each situation by hand. There are 294, and they run in about a second. The runs were sharded over eight to ten
machines (`--shard`, with `-- -- -Zunstable-options --fail-fast`). One of the unit stage takes about 4 core-hours.

## Quorums, seals, signatures, rollback and rejoining

At `7adaa22`, against the unit tests alone. The last row is `--in-diff`, in `pacing`, `screen`, `session/send` and `link/`.

| | Mutants | Don't build | Caught | Hang | Survive |
|---|--:|--:|--:|--:|--:|
| `rulings/` | 512 | 93 | 413 | 3 | 3 |
| `signing`, `roster`, `link/packet` | 113 | 15 | 97 | 0 | 1 |
| `inputs/` | 190 | 41 | 122 | 26 | 1 |
| `checkpoints`, `result` | 167 | 29 | 137 | 0 | 1 |
| `timeline` | 54 | 12 | 38 | 4 | 0 |
| `rejoin/`, `session/recover` | 362 | 64 | 293 | 4 | 1 |
| `session/{docket, readmission, removal, start, rule, messages, ending}` | 532 | 100 | 429 | 2 | 1 |
| `session/{receive, beat, sign, simulate}` | 223 | 42 | 170 | 8 | 3 |
| `session/serve` | 133 | 29 | 102 | 0 | 2 |
| Other lines changed since `4401af9` | 184 | 27 | 153 | 0 | 4 |
| All | 2,470 | 452 | 1,954 | 47 | 17 |

A hang is 20 s against a usual 1 s, and counts as noticed. The loop that never ends may be the library's, or a test's
that waits for a stream to grow. The 17:

| Mutant | Its test, or why it has none |
|---|---|
| `Links::rebase` does nothing; `Uplink::refill`: `* 1.05` to `+`; `Cushion::sample`: `>` to `>=` (3) | Caught since `4208416`. |
| `quorum`: `< 4` to `<= 4` | No change: both formulas give 3 of 4. |
| `lock_allows`: `>` to `>=` | No change: the polka of the locked round is for the locked value, which is allowed anyway. |
| `Checkpoints::certify`: `<` to `<=` | No change: an equal frame has been turned away just before. |
| `forget_before`: `>` to `>=` | No change: it forgets no frames. |
| `ahead_in_line`: `<` to `<=` | No change: this peer's own seat is not among those compared. |
| `clock_bounds`: the lobby's floor (3) | No change: the clock starts there, and the ceiling holds it there. |
| `write_bulk`: `<` to `<=` on the height | No change: a peer whose log is as long has no ruling to be sent. |
| `CheckedSignatures::check`: `>=` to `<` | The cache forgets sooner. That costs time, and changes no answer. |
| `Fetch::receive`: the length guard always true | It differs only if a quorum certified a false size, and then panics. No honest vote does that. |
| `Lateness::beat`: `>` to `>=`; `can_wait_a_beat`: `<` to `<=` (2) | They differ only when a smoothed float, or a smoothed round trip, equals its threshold. |
| `write_audit`: `<` to `<=` | It moves a packet's fill by a byte. |

Just before, at `0521aca`, the unit tests left 198 of 2,454, mostly in what is sent and served, of which they had tried
little. That led to 39 new tests and four sharper ones, each seen to fail on a mutant that had survived. None showed a bug
or dead code. The gaps in the rules themselves:

- loading being timed while the race stands still (`keep_time`), and the pardon of a seat heard at the finish (`pardon`);
- moving for a removal that the race waits for, however often motions have failed (`motions`);
- resending rulings, and which peers are asked for pieces (`write_bulk`, `ask_for_pieces`);
- a repair fetching a snapshot older than its fault (`obtain`). It had a test, which had come to pass for another reason.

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

The third, at `5e55915`, left 16 of 2,030 after the races, which caught 25. Those of them that change anything of note
have tests now.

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
`status`, `screen` and `waiting_for` left six: four move the length of a list by one or two, and `write_audit`'s two were
run again above.

## Not run

- The tests of the commands, the C interface and the sockets, the fuzzers, the fault search and the smoothness targets
  of `.ci/run`. Replays are tested through the commands, so their 73 say little.
- The model stage, since the unit tests left it one mutant, which changes nothing. In a trial on the ten mutants of
  `lock_allows`, the model's quick cases missed that one and three that weaken or tighten unlocking, which unit tests catch.
- The races stage after `5e55915`, and any change to the library after `7adaa22`.
- What the tool can't do: it changes operators and return values, but no constant, and drops no single call.

## Since then

The changes up to `1e29194` have 34 mutants. Unit tests catch 24, among them all those in lateness and seals. The other 10 are in
`write_first`, in which relayed stream goes first and how full a datagram may get. They were not tried against the races.
