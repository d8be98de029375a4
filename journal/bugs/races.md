# The races of each bug, before and after

Each is a row of `crates/lab/tests/bugs/table.rs`, and a file in `scenarios/holes/`, `scenarios/findings/` or `journal/data/open-races/`.
A seed fails if the row's own demand is not met, or if the checker flags it. *Before* is the last release's library under the new checker.
A row that passed before guards against a fault that an earlier form of the fix brought in, or a false alarm. That library gave up after 30 s,
which the new checker flags by itself: so it is in R4's rows and in `restart-while-another-is-paused`, whose own demands fail too.
The counts *after* are from before the last changes to the protocol's rules, for W2, W4, R8 and R20. CI runs them all again. Rows that were added later have their counts on their bugs' pages.

The races `halt-one-*` and `resigned-and-recovered` had a liar that resigns when they were run before. That message no longer exists.

| bug | race | fails before | flagged by `check` before | fails after |
|---|---|--:|--:|--:|
| W2 | `paused-quorum-removes-the-awake` | 20 of 20 | 20 | 0 of 20 |
| W2 | `quorum-paused-for-over-a-minute` | 20 of 20 | 20 | 0 of 20 |
| W2 | `paused-and-then-cut` | 20 of 20 | 20 | 0 of 20 |
| W2 | `paused-and-then-cut-for-a-minute` | 20 of 20 | 20 | 0 of 20 |
| W2 | `cut-and-then-a-long-pause` | 20 of 20 | 20 | 0 of 20 |
| W2 | `two-pauses-and-a-short-cut` | 20 of 20 | 20 | 0 of 20 |
| W2 | `restart-in-a-long-pause` | 20 of 20 | 20 | 0 of 20 |
| W2 | `restart-while-another-is-paused` | 20 of 20 | 20 | 0 of 20 |
| W2 | `restart-while-all-are-paused` | 20 of 20 | 20 | 0 of 20 |
| W2 | `halt-one-before-a-checkpoint` | 20 of 20 | 20 | 0 of 20 |
| W2 | `halt-one-of-eight` | 20 of 20 | 20 | 0 of 20 |
| W2 | `halt-one-after-the-free-rounds` | 0 of 20 | 0 | 0 of 20 |
| W2 | `outwait-five` | 20 of 20 | 20 | 0 of 20 |
| W2 | `outwait-seven` | 20 of 20 | 20 | 0 of 20 |
| W2 | `split-shown-to-one` | 0 of 20 | 0 | 0 of 20 |
| W2 | `restarts-after-a-long-pause` | not run |  | 0 of 20 |
| W2 | `restarts-between-two-standstills` | not run |  | 0 of 20 |
| W2 | `crash-in-a-long-standstill` | 0 of 20 | 0 | 0 of 20 |
| W2 | `clock-jump-then-a-leaver` | 0 of 20 | 0 | 0 of 20 |
| W2 | `slow-lobby` | 0 of 20 | 0 | 0 of 20 |
| W3 | `fork-to-a-seat-that-is-cut-off` | 20 of 20 | 20 | 0 of 20 |
| W3 | `fork-and-back-at-the-finish` | 20 of 20 | 20 | 0 of 20 |
| W3 | `misled-and-removed` | 20 of 20 | 20 | 0 of 20 |
| W3 | `misled-for-six-seconds` | 20 of 20 | 20 | 0 of 20 |
| W3 | `misled-and-readmitted` | 20 of 20 | 20 | 0 of 20 |
| W3 | `cut-off-misled-and-removed` | 19 of 20 | 19 | 0 of 20 |
| W3 | `cut-off-and-shown-other-verdicts` | 20 of 20 | 20 | 0 of 20 |
| W3 | `false-marks-silence-a-rival` | 0 of 20 | 0 | 0 of 20 |
| W3 | `divergent-with-no-certificate` | 0 of 20 | 0 | 0 of 20 |
| W3 | `crash-at-the-line` | 0 of 20 | 0 | 0 of 20 |
| W4 | `far-seat-cut` | 20 of 20 | 20 | 0 of 20 |
| W4 | `far-undone` | 20 of 20 | 20 | 0 of 20 |
| W4 | `far-seat-undoes-frames` | 20 of 20 | 20 | 0 of 20 |
| W4 | `far-seat-133-undoes-frames` | 20 of 20 | 20 | 0 of 20 |
| W4 | `two-neighbours-cut` | 20 of 20 | 20 | 0 of 20 |
| W4 | `two-lines-undone` | 18 of 20 | 18 | 0 of 20 |
| W4 | `two-lines-in-one-house` | 20 of 20 | 20 | 0 of 20 |
| W4 | `two-lines-undo-fifteen-frames` | 20 of 20 | 20 | 0 of 20 |
| W4 | `acknowledged-by-one` | 20 of 20 | 20 | 0 of 20 |
| W4 | `acknowledged-and-then-struck` | 1 of 20 | 1 | 0 of 20 |
| W4 | `undone-while-racing-on` | 9 of 20 | 9 | 0 of 20 |
| W4 | `cut-off-just-before-its-verdict` | 20 of 20 | 20 | 0 of 20 |
| W4 | `the-only-relay-is-delayed` | 17 of 20 | 17 | 0 of 20 |
| W4 | `false-acknowledgement` | 20 of 20 | 20 | 0 of 20 |
| W4 | `twin-shows-other-verdicts` | 20 of 20 | 20 | 0 of 20 |
| W4 | `liar-and-cut-among-four` | 20 of 20 | 20 | 0 of 20 |
| W4 | `one-liar-undoes-thirty-frames` | 20 of 20 | 20 | 0 of 20 |
| W4 | `unlinked-leavers` | 0 of 20 | 0 | 0 of 20 |
| W4 | `wifi-seat-far-from-the-rest` | 0 of 20 | 0 | 0 of 20 |
| W5 | `winner-leaves` | 3 of 20 | 3 | 0 of 20 |
| W5 | `quorum-leaves-at-the-line` | 0 of 20 | 0 | 0 of 20 |
| W5 | `leave-just-before-the-line` | 0 of 20 | 0 | 0 of 20 |
| W5 | `quorum-hangs-before-the-line` | not run |  | 0 of 20 |
| W6 | `other-setup-five` | 20 of 20 | 20 | 0 of 20 |
| W6 | `other-setup-seven` | 20 of 20 | 20 | 0 of 20 |
| W6 | `other-setup-two-results` | 20 of 20 | 20 | 0 of 20 |
| W7 | `fork-at-the-finish` | 20 of 20 | 20 | 0 of 20 |
| W7 | `fork-at-the-finish-and-a-long-cut` | 20 of 20 | 20 | 0 of 20 |
| W8 | `honest-key-framed` | 20 of 20 | 0 | 0 of 20 |
| W9 | `late-clock-three` | 20 of 20 | 20 | 0 of 20 |
| W9 | `late-clock-seven` | 15 of 20 | 0 | 0 of 20 |
| W9 | `late-clock-eight` | 18 of 20 | 0 | 0 of 20 |
| W9 | `late-clock-within-the-cap` | 10 of 20 | 10 | 0 of 20 |
| W9 | `removed-liar-runs-the-clock` | 20 of 20 | 0 | 0 of 20 |
| W10 | `heard-through-one-seat` | 20 of 20 | 20 | 0 of 20 |
| W10 | `back-in-a-stall` | 20 of 20 | 20 | 0 of 20 |
| W12 | `divergent-while-suspended` | 20 of 20 | 20 | 0 of 20 |
| W12 | `glitch-while-cut-off` | 0 of 20 | 0 | 0 of 20 |
| W12 | `glitch-and-a-cut-to-a-checkpoint` | not run |  | 0 of 20 |
| W12 | `repaired-and-then-suspended` | not run |  | 0 of 20 |
| W13 | `quitter-keeps-its-place` | 20 of 20 | 20 | 0 of 20 |
| W13 | `cut-off-tells-unrecorded-rulings` | 20 of 20 | 20 | 0 of 20 |
| W13 | `other-side-certificate-among-three` | 8 of 20 | 3 | 0 of 20 |
| R1 | `old-resignations` | 20 of 20 | 20 | 0 of 20 |
| R1 | `resignations-of-the-removed` | 20 of 20 | 20 | 0 of 20 |
| R1 | `resigned-and-recovered` | 20 of 20 | 20 | 0 of 20 |
| R2 | `hitch-then-two-go` | 20 of 20 | 20 | 0 of 20 |
| R3 | `leave-at-the-finish-then-crash` | 20 of 20 | 20 | 0 of 20 |
| R3 | `long-window-leaver` | 20 of 20 | 20 | 0 of 20 |
| R3 | `leaver-cannot-outlast-a-long-window` | 13 of 20 | 13 | 0 of 20 |
| R3 | `two-hung-games-and-two-leavers` | 0 of 20 | 0 | 0 of 20 |
| R4 | `straggler` | 20 of 20 | 20 | 0 of 20 |
| R4 | `no-quorum-beside-the-result` | 20 of 20 | 20 | 0 of 20 |
| R6 | `three-far-one-restarts` | 19 of 20 | 19 | 0 of 20 |
| R6 | `crash-loop` | 20 of 20 | 20 | 0 of 20 |
| R6 | `restart-behind-a-full-downlink` | 16 of 20 | 16 | 0 of 20 |
| R6 | `neighbours-have-gone` | 20 of 20 | 20 | 0 of 20 |
| R6 | `far-seat-is-skipped` | 17 of 20 | 17 | 0 of 20 |
| R6 | `quick-restart-far-away` | 19 of 100 | 19 | 0 of 100 |
| R6 | `clock-jump-stops-steering` | 18 of 20 | 18 | 0 of 20 |
| R6 | `nothing-decided` | 20 of 20 | 0 | 0 of 20 |
| R6 | `bloated-pause` | 20 of 20 | 0 | 0 of 20 |
| R8 | `returned-seat-cannot-be-read` | 8 of 20 | 8 | 0 of 20 |
| R8 | `three-one-poor-line` | 13 of 100 | 13 | 0 of 100 |
| R8 | `late-complaint-strikes-three` | 1 of 20 | 1 | 0 of 20 |
| R8 | `crash-among-three-on-a-lossy-line` | 2 of 20 | 2 | 0 of 20 |
| R8 | `blip-and-crash-among-four` | 1 of 20 | 1 | 0 of 20 |
| R8 | `firm-among-three-loads-twice` | 20 of 20 | 20 | 0 of 20 |
| R8 | `watcher-returns-behind` | 0 of 20 | 0 | 0 of 20 |
| D9 | `hostage-five` | not run |  | 0 of 20 |
| D9 | `hostage-duel` | 2 of 2 | 2 | 0 of 20 |
| D9 | `made-to-load-for-ever` | not run |  | 0 of 20 |
| D9 | `duel-diverges` | 2 of 2 | 0 | 0 of 20 |
| D9 | `flood-and-three-hung-games` | not run |  | 0 of 4 |
| D9 | `flood-crawls` | not run |  | 0 of 2 |
| D9 | `slow-flood` | not run |  | 0 of 1 |
| C4 | `divergent-for-three-checkpoints` | not run |  | 0 of 20 |
| C4 | `three-glitches-split-six` | not run |  | 0 of 20 |
| C4 | `leaver-in-a-cut-lobby` | not run |  | 0 of 20 |
| C4 | `deaf-quorum-of-three` | not run |  | 0 of 20 |
| C4 | `back-behind-a-full-uplink` | not run |  | 0 of 20 |
| C1 | `twin-among-three` | not run |  | 0 of 20 |
| C1 | `two-twins-and-a-delay` | not run |  | 0 of 20 |

## Races that a fix's first form failed

Attacks on the joined fixes found these. They were not run on the last release, so *before* is the fix as it stood when the race was found.

| bug | race | fails before | fails after |
|---|---|--:|--:|
| W2 | `restarts-between-two-standstills` | 7 of 8 | 0 of 8 |
| W2 | `glitch-while-one-is-missed` | 6 of 6 | 0 of 6 |
| W4 | `only-witness-restarts` | 8 of 8 | 0 of 8 |
| W4 | `only-witness-restarts-unheard` | 8 of 8 | 0 of 8 |
| W4 | `one-witness-restarts-and-one-lies` | 8 of 8 | 0 of 8 |
| W4 | `three-witnesses-restart` | 6 of 6 | 0 of 6 |
| W4 | `restarts-hear-only-restarts` | 6 of 6 | 0 of 6 |
| W4 | `only-report-understates` | 4 of 4 | 0 of 6 |
| R6 | `long-backlog-on-a-narrow-line` | 1 of 20 | 0 of 400 |
| R8 | `accusers-and-a-lag-switch` | 1 of 3 | 0 of 100 |
| R8 | `thin-line-among-jitter` | 4 of 8 | 0 of 8 |

## Still failing

These are in `known_issues.rs`, beside those of part X.

| bug | race | fails before | fails after |
|---|---|--:|--:|
| X7 | `a-death-and-three-clocks-that-jump` | 0 of 20 | 3 of 3 |
| W10 | `restarted-behind-a-restarted-relay` | 19 of 20 | 3 of 3 |
| R7 | `honest-seat-benched` | 20 of 20 | 3 of 3 |
| R7 | `steady-seat-out-for-the-rest` | 3 of 20 | 1 of 20 |
| R7 | `bad-snapshots-fill-a-narrow-line` | 10 of 20 | 3 of 3 |
| R8 | `backlog-delays-the-steady` | 0 of 60 | 8 of 100 |
| X7 | `restart-while-one-is-missed` | not run | 3 of 3 |
| R8 | `put-out-among-three` | 0 of 20 | 2 of 3 |
| R8 | `crash-just-after-a-return` | 0 of 8 | 8 of 8 |
| R10 | `thin-far-uplinks` | 8 of 20 | 2 of 2 |
