//! What the players of a population met, in a few figures.

use std::collections::BTreeMap;
use std::fmt;

use skidline_sync::PerSeat;

use super::Drawn;
use crate::figures::{Felt, rank};
use crate::report::Report;

/// A freeze that is longer is one that a player notices. It is just over 15 refreshes.
pub(crate) const FROZEN_MS: f64 = 251.0;

/// Gathers the players who meant to stay, by group.
#[derive(Default)]
pub struct Scores {
    races: usize,
    /// Their players are in no group: a duel's last minute without its rival would drown all else.
    with_no_result: usize,
    groups: BTreeMap<&'static str, Vec<Felt>>,
}

/// The figures of one group of players.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Score {
    pub players: usize,
    /// The mean of their median lags, and the 99th percentile of those, in frames.
    pub lag: f64,
    pub lag_p99: f64,
    /// In percent.
    pub stall: f64,
    pub stall_p99: f64,
    /// The percentage who had a freeze of over 250 ms.
    pub frozen: f64,
    /// The percentage who were suspended for a while.
    pub put_out: f64,
    /// The mean number of inputs that did not count.
    pub lost_inputs: f64,
}

impl Scores {
    pub fn add(&mut self, drawn: &Drawn, report: &Report) {
        self.races += 1;
        if report.statement.is_none() {
            self.with_no_result += 1;
            return;
        }
        self.add_players(drawn, &report.figures.felt);
    }

    pub(crate) fn add_players(&mut self, drawn: &Drawn, felt: &PerSeat<Option<Felt>>) {
        for (seat, felt) in felt.iter() {
            let Some(felt) = *felt else { continue };
            for group in drawn.groups(seat) {
                self.groups.entry(group).or_default().push(felt);
            }
        }
    }

    /// The figures of each group that has a player.
    pub fn by_group(&self) -> BTreeMap<&'static str, Score> {
        self.groups.iter().map(|(&name, players)| (name, Score::of(players))).collect()
    }
}

impl Score {
    pub(super) fn of(players: &[Felt]) -> Score {
        let mean =
            |of: fn(&Felt) -> f64| players.iter().map(of).sum::<f64>() / players.len() as f64;
        let p99 = |of: fn(&Felt) -> f64| {
            let mut values = Vec::from_iter(players.iter().map(of));
            values.sort_by(f64::total_cmp);
            values[rank(values.len(), 0.99)]
        };
        Score {
            players: players.len(),
            lag: mean(|it| it.lag_frames),
            lag_p99: p99(|it| it.lag_frames),
            stall: mean(|it| it.stall_percent),
            stall_p99: p99(|it| it.stall_percent),
            frozen: 100.0 * mean(|it| (it.freeze_ms > FROZEN_MS).into()),
            put_out: 100.0 * mean(|it| it.was_put_out.into()),
            lost_inputs: mean(|it| it.lost_inputs as f64),
        }
    }

    /// Each figure, under the name that it has in the table and in a limit.
    pub fn figures(&self) -> [(&'static str, f64); 7] {
        [
            ("lag", self.lag),
            ("lag_p99", self.lag_p99),
            ("stall", self.stall),
            ("stall_p99", self.stall_p99),
            ("frozen", self.frozen),
            ("put_out", self.put_out),
            ("lost_inputs", self.lost_inputs),
        ]
    }
}

impl fmt::Display for Scores {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (row, (group, score)) in self.by_group().into_iter().enumerate() {
            if row == 0 {
                write!(f, "{:>18}", "players")?;
                score.figures().iter().try_for_each(|(name, _)| write!(f, "{name:>12}"))?;
                writeln!(f)?;
            }
            write!(f, "{group:<10}{:>8}", score.players)?;
            score.figures().iter().try_for_each(|(_, value)| write!(f, "{value:>12.2}"))?;
            writeln!(f)?;
        }
        write!(f, "{} races, {} with no result", self.races, self.with_no_result)
    }
}
