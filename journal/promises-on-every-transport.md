# The promises, on every transport

A check of [the promises](../docs/promises.md) by someone who wrote none of the product, on 2027-01-09. The code was "Keep the log whole when the audit spoils a vote", in a release build.
It shared 12 cores of a machine of 32, at a load of up to 143. The rig and the audit first had to learn more than eight seats, and the rig `join`.

## Every run

| tool | what | seed | races | with a result | a peer held over 100 ms | flagged |
|---|---|--:|--:|--:|--:|---|
| rig | every earlier case, among 2 to 8 | 9101 | 451 | 383 | 156 | 2, and the known X2 in 3, X3 in 30, X7 in 13 |
| rig | each kind of `crashes`, among 9 to 12 | 9102 | 53 | 43 | 28 | 1, and X3 in 5, X7 in 1 |
| rig | among 6 and 7, and lines with no fault | 9105 | 25 | 25 | 5 | 0 |
| rig | `--short` | | 16 | 14 | 0 | 0, and X3 in 1 |
| rig | `--online`, among 4 | 9100 | 4 | 4 | 0 | 0. Four before them went unjudged, by the rig's own errors |
| rig | `--online`, every fifth case: 15 each of ICE, TURN, a league's iroh and a ticket | 9103 | 60 | 60 | 2 | 0 |
| audit | standard | 910100 | 64 | 63 | 1 | 0 |
| audit | standard, CI's draw | 1 | 32 | 31 | | 1 |
| audit | the same, with the audit mended for that flag | 1 | 32 | 31 | | 0 |
| audit | `large`, twice | 910200 | 4, 4 | 4, 4 | 0 | 3, 1: it misread lists of over eight seats, and was mended |
| audit | `large` | 910200 | 26 | 25 | 0 | 1 |

| the league | SQLite | PostgreSQL |
|---|---|---|
| `ordeals`: results, before and after a restore | 57, in 12 faults | 69, in 14 |
| kills before each of two upgrades got through | 16, 18 | 17, 18 |
| `riders`, 45 s, seed 9101: rosters, receipts | 536, 4,185 | 445, 3,684 |
| `torture`, likewise | 576, 3,440 | 354, 2,320 |
| `lost_answers` | 1,324 results, 18 kills | |

Nothing was lost or counted twice. Six parties of 2 to 8 (`cups.py`, seeds 9102 to 9107) had 80 starts and 80 results. Eight races of `dropout`, `crash` and `twelve` had 128 spectators.
The browser tests `crashed_tab`, `cut_off`, `frozen_tab`, `watching`, `crashed_browser`, `turn_restarts`, `league`, `restored_tab`, `long_outage` and `abandoned` passed, once each.

## The flags

**A false `unblocked`** (`p4-at-launch`, `p8-at-start-many`, `p12-at-launch`). So many restarted before the start that the race could not begin. Each process said so within 2 s, took that back as the others returned,
and was blocked again 13 s later. The rig called two of them overloaded, but all three have that gap.

**Two cups** (party 9107). Four members split in halves, and each half raced a duel. All then agreed on one. One of its two scorers restarted, which left it one teller, and `Placings::that_count` takes no lone word. So three went over to the other duel, and one did not.

**Starved spectators.** In `twelve` a racer sends about 885 of its 1,000 kbit/s, and a feed gets a third of what is spare. The first frame took 26 s in the median with 20 spectators, and 21 s with 4. With no sticks it took 2.2 s.

**The audit's two were its own.** Its proxy stood still for 135 ms with an input in flight, and it blamed the drop on the peers. And it did not know that the last state may be loaded on the precommits for the finish, as the rules allow.

## Read a second time

| change | verdict |
|---|---|
| "Lint the new Python in CI, and check its types" | As strict. Its two edits to fault scripts change nothing that they do |
| "Package every crate that a game needs…" | As strict or stricter. `cargo package` no longer verifies five crates one by one, but programs are built from the packages and run. It left out `trace`, which is back |
| The rig's flat cap of 22 frames of delay | **Looser than P23**: it allowed 22 with no cause, and 20 extra at a delay of 2. Now it is 16 over the race's own, or 10 where nothing hinders any seat. It still does not ask which seat was hindered. Only the rows of 25 and 16 races had this |
