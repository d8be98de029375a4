//! Each fixed bug, the races that showed it, and what must hold in them.

use skidline_lab::figures::Figure::{OutPercent, SkipPercent, StallPercent};

use crate::demand::Demand::{self, *};
use crate::race::Race;

pub struct Row {
    /// Its number in `journal/bugs/`.
    pub bug: &'static str,
    /// The name of a file in `scenarios/holes/`, or in another of the folders of `race.rs`.
    pub race: &'static str,
    demands: &'static [Demand],
    is_checked: bool,
    /// A race takes many seconds, so only the long test has it, on this many seeds.
    pub slow: Option<usize>,
}

/// The checker must pass the race too.
const fn row(bug: &'static str, race: &'static str, demands: &'static [Demand]) -> Row {
    Row { bug, race, demands, is_checked: true, slow: None }
}

impl Row {
    /// The race also shows a known issue, which the checker rightly flags.
    const fn unchecked(self) -> Row {
        Row { is_checked: false, ..self }
    }

    const fn slow(self, seeds: usize) -> Row {
        Row { slow: Some(seeds), ..self }
    }

    /// What the row's own demands find, and what the checker does.
    pub fn flaws(&self, race: &Race) -> [Option<String>; 2] {
        let own = self.demands.iter().find_map(|it| it.flaw(race));
        [own, Checked.flaw(race).filter(|_| self.is_checked)]
    }
}

const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7];

pub const ROWS: &[Row] = &[
    // A seat that gives up is never ranked last for it.
    row("W2", "paused-quorum-removes-the-awake", &[NobodyRemoved, ResultFor(ALL)]),
    row("W2", "quorum-paused-for-over-a-minute", &[NobodyRemoved]),
    row("W2", "paused-and-then-cut", &[NobodyRemoved]),
    row("W2", "paused-and-then-cut-for-a-minute", &[NobodyRemoved]),
    row("W2", "cut-and-then-a-long-pause", &[NobodyRemoved]),
    row("W2", "two-pauses-and-a-short-cut", &[NobodyRemoved]),
    row("W2", "restart-in-a-long-pause", &[NobodyRemoved, ResultFor(ALL)]),
    row("W2", "restart-while-another-is-paused", &[NobodyRemoved, ResultFor(&[0, 1, 2, 3])]),
    row("W2", "restart-while-all-are-paused", &[NobodyRemoved]),
    row("W2", "halt-one-before-a-checkpoint", &[NobodyRemoved]),
    row("W2", "halt-one-of-eight", &[Keeps(&[0, 1, 2, 3])]),
    row("W2", "halt-one-after-the-free-rounds", &[NobodyRemoved]),
    row("W2", "outwait-five", &[NobodyRemoved]),
    row("W2", "outwait-seven", &[NobodyRemoved]),
    row("W2", "split-shown-to-one", &[NobodyRemoved]),
    row("W2", "restarts-after-a-long-pause", &[NobodyRemoved]),
    row("W2", "new-process-records-late-standings", &[]),
    row("W2", "late-process-records-late-standings", &[]),
    row("W2", "records-of-those-who-slept", &[RecordsFrom(840, 960)]),
    row("W2", "glitch-while-one-is-missed", &[NobodyRemoved, ResultFor(&[0, 1, 2, 3, 4, 5])]),
    row("W2", "restarts-between-two-standstills", &[NobodyRemoved, OneResult, SettledIsFinal]),
    row("W2", "all-who-slept-restart", &[]),
    row("W2", "hitch-before-a-standstill", &[]),
    // And keeping that promise loses no result that it need not.
    row("W2", "crash-in-a-long-standstill", &[ResultFor(&[0, 1, 2, 3, 4, 5, 6])]),
    row("W2", "crash-in-a-standstill-of-41-s", &[ResultFor(&[0, 1, 2, 3, 4, 5, 6])]),
    row("W2", "late-but-alive", &[ResultFor(&[0, 1, 3]), Removes(2)]),
    row("W2", "clock-jump-then-a-leaver", &[]),
    row("W2", "slow-lobby", &[ResultFor(&[1, 2, 3, 4, 5, 6, 7])]),
    row("W2", "void-after-a-long-pause", &[Void, NoStandingsAfter(900)]),
    row("W2", "deaf-before-a-standstill", &[Keeps(&[0])]),
    row("W2", "deaf-and-slow-to-load", &[Keeps(&[0])]),
    // An equivocation fails closed, and its victim stays.
    row("W3", "fork-to-a-seat-that-is-cut-off", &[NobodyRemoved, Void]),
    row("W3", "fork-and-back-at-the-finish", &[NobodyRemoved, Void]),
    row("W3", "misled-and-removed", &[NobodyRemoved]),
    row("W3", "misled-for-six-seconds", &[NobodyRemoved]),
    row("W3", "misled-and-readmitted", &[NobodyRemoved]),
    row("W3", "cut-off-misled-and-removed", &[]),
    row("W3", "cut-off-and-shown-other-verdicts", &[]),
    row("W3", "false-marks-silence-a-rival", &[AtMost(OutPercent, 0.0)]),
    row("W3", "divergent-with-no-certificate", &[DivergentOutAt(480)]),
    row("W3", "crash-at-the-line", &[ResultFor(&[1, 2, 3, 4, 5, 6, 7])]),
    // A settled frame is final.
    row("W4", "far-seat-cut", &[SettledIsFinal]),
    row("W4", "far-undone", &[SettledIsFinal]),
    row("W4", "far-seat-undoes-frames", &[SettledIsFinal]),
    row("W4", "far-seat-133-undoes-frames", &[SettledIsFinal]),
    row("W4", "two-neighbours-cut", &[SettledIsFinal]),
    row("W4", "two-lines-undone", &[SettledIsFinal]),
    row("W4", "two-lines-in-one-house", &[SettledIsFinal]),
    row("W4", "two-lines-undo-fifteen-frames", &[SettledIsFinal]),
    row("W4", "acknowledged-by-one", &[SettledIsFinal]),
    row("W4", "acknowledged-and-then-struck", &[SettledIsFinal]),
    row("W4", "undone-while-racing-on", &[SettledIsFinal]),
    row("W4", "cut-off-just-before-its-verdict", &[SettledIsFinal]),
    row("W4", "the-only-relay-is-delayed", &[SettledIsFinal]),
    row("W4", "false-acknowledgement", &[SettledIsFinal, NeverLoads(0)]),
    row("W4", "twin-shows-other-verdicts", &[FinalOrVoid]),
    row("W4", "liar-and-cut-among-four", &[FinalOrVoid]),
    row("W4", "one-liar-undoes-thirty-frames", &[FinalOrVoid]),
    row("W4", "only-witness-restarts", &[SettledIsFinal]),
    row("W4", "only-witness-restarts-unheard", &[SettledIsFinal]),
    row("W4", "one-witness-restarts-and-one-lies", &[FinalOrVoid]),
    row("W4", "three-witnesses-restart", &[SettledIsFinal]),
    row("W4", "restarts-hear-only-restarts", &[SettledIsFinal]),
    row("W4", "only-report-understates", &[FinalOrVoid]),
    row("W4", "unlinked-leavers", &[ResultFor(&[2, 3, 4])]),
    row("W4", "wifi-seat-far-from-the-rest", &[AtMost(StallPercent, 5.0)]),
    // No smaller quorum writes the ending. `tests/holes.rs` tries to forge one.
    row("W5", "winner-leaves", &[]),
    row("W5", "quorum-leaves-at-the-line", &[ResultFor(&[2])]),
    row("W5", "leave-just-before-the-line", &[ResultFor(&[2])]),
    row("W5", "quorum-hangs-before-the-line", &[]),
    row("W6", "other-setup-five", &[NobodyRemoved]),
    row("W6", "other-setup-seven", &[NobodyRemoved]),
    row("W6", "other-setup-two-results", &[OneResult, NobodyRemoved]),
    row("W7", "fork-at-the-finish", &[SignersAgree, Void]),
    row("W7", "fork-at-the-finish-and-a-long-cut", &[SignersAgree]),
    // Three keys and a partition fork the log.
    row("W8", "honest-key-framed", &[NobodyFramed]).unchecked(),
    row("W9", "late-clock-three", &[Races(0, 75)]),
    row("W9", "late-clock-seven", &[Races(0, 75)]),
    row("W9", "late-clock-eight", &[Races(0, 75)]),
    row("W9", "late-clock-within-the-cap", &[Races(0, 75)]),
    row("W9", "removed-liar-runs-the-clock", &[AtMost(SkipPercent, 3.0)]),
    row("W10", "heard-through-one-seat", &[Keeps(&[6])]),
    row("W10", "heard-through-one-seat-and-timed-out", &[Keeps(&[6])]),
    row("W10", "back-in-a-stall", &[Keeps(&[3])]),
    row("W10", "restarted-behind-a-restarted-relay", &[Keeps(&[3])]),
    row("W10", "restart-behind-a-relay", &[NobodyRemoved]),
    row("W10", "restart-behind-a-busy-relay", &[NobodyRemoved]).slow(20),
    row("W12", "divergent-while-suspended", &[Removes(3)]),
    row("W12", "glitch-while-cut-off", &[NobodyRemoved]),
    row("W12", "glitch-and-a-cut-to-a-checkpoint", &[NobodyRemoved]),
    row("W12", "repaired-and-then-suspended", &[NobodyRemoved]),
    row("W13", "quitter-keeps-its-place", &[]),
    row("W13", "cut-off-tells-unrecorded-rulings", &[]),
    row("W13", "other-side-certificate-among-three", &[OneCertificate]),
    // An equivocation voids the race though its only witness is leaving.
    row("W14", "fork-to-a-leaver", &[Void]),
    // One glitch removes nobody, whatever liars vote.
    row("W15", "glitch-and-a-mirrored-vote", &[Keeps(&[0])]),
    row("W15", "glitch-and-one-liar-of-five", &[Keeps(&[0]), ResultFor(&[0])]),
    row(
        "W15",
        "even-split-with-a-liar",
        &[Keeps(&[0]), ResultFor(&[0]), NeverLoads(1), NeverLoads(2)],
    ),
    row("W15", "half-diverge-for-a-while", &[ResultFor(&[2]), NeverLoads(2), NeverLoads(4)]),
    row("W15", "glitches-move-the-finish", &[ResultFor(&[2, 3, 7])]),
    row(
        "W15",
        "glitch-and-a-silent-voter-of-three",
        &[Keeps(&[0]), ResultFor(&[0]), NeverLoads(1)],
    ),
    row("W15", "glitch-and-silent-voters-of-five", &[Keeps(&[0]), ResultFor(&[0]), NeverLoads(1)]),
    row("W15", "glitch-and-silent-voters-of-seven", &[Keeps(&[0]), ResultFor(&[0]), NeverLoads(1)]),
    row("W15", "glitch-and-true-marks-with-no-votes", &[Keeps(&[0]), NeverLoads(1)]),
    row("W15", "long-rerun-of-a-sound-seat", &[Keeps(&[0]), BackWithin(1, 0), NeverLoads(1)]),
    row("X10", "two-glitches-among-three", &[ResultFor(&[0, 1, 2]), NeverLoads(2)]),
    row("X10", "glitch-and-a-late-crash-among-three", &[ResultFor(&[0, 1]), NeverLoads(1)]),
    row("X10", "glitch-in-a-duel", &[ResultFor(&[0, 1]), NeverLoads(0)]),
    // A leaver that has crossed the line keeps its place.
    row("W16", "crossed-while-out-then-leaves", &[Keeps(&[0])]),
    row("W16", "crossed-while-out-at-the-finish", &[Keeps(&[0])]),
    // No duellist can run the race faster than its rival plays.
    row("W17", "duellist-signs-far-ahead", &[AtMost(SkipPercent, 1.0)]),
    row("W17", "duel-after-a-leave-and-a-rush", &[AtMost(SkipPercent, 1.0)]),
    row("W17", "duellist-sends-in-bursts", &[AtMost(SkipPercent, 30.0)]),
    // A player who quits while it is out keeps no place.
    row("W20", "quits-while-out-and-a-pause-at-the-finish", &[Removes(3)]),
    row("W20", "quits-while-out-among-three", &[Removes(2)]),
    row("W20", "quits-while-out-and-a-crash-among-four", &[Removes(3), ResultFor(&[0, 2])]),
    row("W20", "quits-while-out-and-a-crash-at-the-finish", &[Last(2)]),
    row("W20", "quits-while-out-and-a-restart-at-the-finish", &[Last(2)]),
    row("W20", "quits-while-out-and-a-pause-before-the-finish", &[Last(2)]),
    row("W20", "quits-while-out-and-is-heard-through-one", &[Removes(1), Last(1)]),
    row("W20", "quits-while-its-one-link-restarts", &[Removes(1)]),
    row("W27", "fork-while-suspended", &[Void]),
    row("W26", "quits-while-out-in-a-freeze", &[Removes(0)]),
    row("W26", "out-at-the-finish-and-closes-after-it", &[Keeps(&[0]), ResultFor(&[1])]),
    row("W24", "glitch-of-the-last-player", &[ResultFor(&[0]), Replays(0)]),
    row("W24", "glitch-of-the-last-player-and-a-hitch", &[ResultFor(&[0]), Replays(0)]),
    row("W24", "glitch-of-the-last-player-and-rare-checkpoints", &[ResultFor(&[0]), Replays(0)]),
    row("W24", "last-player-and-rare-checkpoints", &[ResultFor(&[0])]),
    row("R1", "old-resignations", &[ResultFor(&[0, 1, 2, 3, 4])]),
    row("R1", "resignations-of-the-removed", &[ResultFor(&[5, 6, 7])]).slow(20),
    row("R1", "resigned-and-recovered", &[ResultFor(&[0, 1, 2, 3, 4])]),
    row("R2", "hitch-then-two-go", &[ResultFor(&[0, 2, 3, 4])]),
    row("R3", "leave-at-the-finish-then-crash", &[ResultFor(&[1, 3, 5])]),
    row("R3", "long-window-leaver", &[ResultFor(&[4, 5, 6, 7])]),
    row("R3", "leaver-cannot-outlast-a-long-window", &[]),
    row("R3", "two-hung-games-and-two-leavers", &[]),
    row("R3", "duel-pause-quit", &[ResultFor(&[1])]),
    row("R3", "hung-for-good-and-a-leaver", &[ResultFor(&[2, 4])]),
    row("R3", "leaver-outstays-a-hung-game", &[ResultFor(&[2])]),
    row("R3", "three-hung-games-a-leaver-and-a-cut", &[ResultFor(&[0, 3, 7])]),
    row("R39", "the-last-player-wins-and-quits", &[ResultFor(&[0])]),
    row("R4", "straggler", &[ResultFor(&[2])]),
    row("R4", "no-quorum-beside-the-result", &[ResultFor(&[6])]),
    row("R6", "three-far-one-restarts", &[]),
    row("R6", "crash-loop", &[]).slow(20),
    row("R6", "restart-behind-a-full-downlink", &[]),
    row("R6", "long-backlog-on-a-narrow-line", &[]),
    row("R6", "neighbours-have-gone", &[]),
    row("R6", "far-seat-is-skipped", &[]),
    row("R6", "quick-restart-far-away", &[]),
    row("R6", "clock-jump-stops-steering", &[]),
    row("R6", "nothing-decided", &[Races(0, 75)]),
    row("R6", "bloated-pause", &[AtMost(OutPercent, 20.0)]),
    row("R7", "restarts-earn-the-bench", &[BackWithin(3, 300)]),
    row("R7", "a-frame-late-now-and-then", &[]),
    row("R7", "honest-seat-benched", &[]),
    row("R7", "bad-snapshots-fill-a-narrow-line", &[]),
    row("R7", "steady-seat-out-for-the-rest", &[BackWithin(2, 300)]),
    row("R8", "returned-seat-cannot-be-read", &[]),
    row("R8", "accusers-and-a-lag-switch", &[]),
    row("R8", "thin-line-among-jitter", &[AtMost(OutPercent, 0.0)]).slow(8),
    row("R8", "three-one-poor-line", &[]),
    row("R8", "late-complaint-strikes-three", &[]),
    row("R8", "crash-among-three-on-a-lossy-line", &[]),
    row("R8", "blip-and-crash-among-four", &[]),
    row("R8", "firm-among-three-loads-twice", &[]),
    row("R8", "watcher-returns-behind", &[]),
    row("R8", "three-router-reboot", &[NobodyRemoved, ResultFor(&[0, 1, 2])]),
    row("R8", "three-of-seven-cost-a-rival-inputs", &[NobodyRemoved]),
    // The adversary's worst stalls. They cost time, and may cost nothing else.
    row("R8", "late-for-one", &[AtMost(OutPercent, 0.0)]),
    row("R8", "late-for-the-far", &[AtMost(OutPercent, 0.0)]),
    row("R8", "backlog-delays-the-steady", &[]),
    row("R8", "crash-just-after-a-return", &[]),
    row("R23", "two-hung-games-and-a-restart", &[ResultFor(&[0, 3, 4])]),
    row("R23", "hung-game-and-a-leaver", &[ResultFor(&[0])]),
    row("R30", "a-latecomer-and-a-restart", &[ResultFor(&[1, 2, 3])]),
    row("R31", "straggler-completes-old-complaints", &[]),
    row("R32", "restart-hears-of-the-start-late", &[]),
    row("R33", "a-stick-and-an-outage", &[BackWithin(0, 300)]),
    row("R34", "all-close-at-the-finish", &[ResultFor(&[1])]),
    row("R25", "restarts-one-at-a-time", &[ResultFor(&[0, 1, 2, 3, 4])]),
    row("R26", "restart-just-after-a-return", &[ResultFor(&[0, 1, 2, 3])]),
    row("R27", "restart-never-believes", &[ResultFor(&[0, 1])]),
    row("R28", "deaf-and-a-crash", &[ResultFor(&[0, 2, 3])]),
    row("R28", "deaf-and-a-crash-among-three", &[ResultFor(&[0, 2])]),
    row("R29", "ruling-behind-a-short-queue", &[ResultFor(&[4])]),
    row("D9", "hostage-five", &[OverWithin(120)]),
    row("D9", "hostage-duel", &[OverWithin(120)]),
    row("D9", "made-to-load-for-ever", &[OverWithin(120)]),
    row("D9", "duel-diverges", &[OverWithin(90)]),
    row("D9", "flood-and-three-hung-games", &[]).slow(4),
    row("D9", "flood-crawls", &[]).slow(2),
    row("D9", "slow-flood", &[]).slow(1),
    // False alarms of the checker, and races beyond the bound on undone frames.
    row("C4", "divergent-for-three-checkpoints", &[]),
    row("C4", "three-glitches-split-six", &[]),
    row("C4", "leaver-in-a-cut-lobby", &[]),
    row("C4", "deaf-quorum-of-three", &[]),
    row("C4", "back-behind-a-full-uplink", &[]),
    row("C4", "crash-in-a-longer-standstill", &[]),
    row("C4", "three-pauses-and-a-crash", &[]),
    row("C4", "launched-again-after-giving-up", &[NobodyRemoved]),
    row("C4", "delayed-and-then-paused", &[]),
    row("C4", "deaf-while-the-finish-waits", &[ResultFor(&[1, 6])]),
    row("C4", "only-relay-lies", &[]),
    row("C4", "glitch-runs-past-the-finish", &[]),
    row("C4", "return-behind-a-lost-seat", &[]),
    row("C4", "half-restart-while-the-finish-waits", &[]),
    row("C1", "twin-among-three", &[]),
    row("C1", "two-twins-and-a-delay", &[]),
];
