//! The studies of a population's races, summed up in two kinds of table.

use std::collections::BTreeMap;
use std::fmt;

use super::{Cause, Model, Stall, Study, Wait};
use crate::population::{Drawn, FROZEN_MS, Scores};

/// The groups of players whose stalls are put down to causes.
const EXPLAINED: [&str; 2] = ["everyone", "wired"];

#[derive(Default)]
pub struct Tally {
    pub ours: Scores,
    models: [Scores; Model::ALL.len()],
    stalls: [BTreeMap<Cause, Vec<Stall>>; EXPLAINED.len()],
}

impl Tally {
    pub fn add(&mut self, drawn: &Drawn, study: &Study) {
        self.ours.add(drawn, &study.report);
        if study.report.statement.is_none() {
            return;
        }
        for model in Model::ALL {
            self.models[model as usize].add_players(drawn, study.felt(model));
        }
        for (group, stalls) in EXPLAINED.into_iter().zip(&mut self.stalls) {
            let seats =
                drawn.plan.scenario.everyone().filter(|it| drawn.groups(it).contains(&group));
            for &stall in seats.iter().flat_map(|seat| &study.stalls[seat]) {
                stalls.entry(stall.cause).or_default().push(stall);
            }
        }
    }

    fn causes(
        f: &mut fmt::Formatter<'_>,
        group: &str,
        stalls: &BTreeMap<Cause, Vec<Stall>>,
    ) -> fmt::Result {
        let sum = |some: &[Stall], of: &dyn Fn(&Stall) -> f64| some.iter().map(of).sum::<f64>();
        let all = Vec::from_iter(stalls.values().flatten().copied());
        let mut rows = Vec::from_iter(stalls.iter().map(|(cause, some)| (cause.to_string(), some)));
        rows.sort_by(|a, b| sum(b.1, &Stall::missed).total_cmp(&sum(a.1, &Stall::missed)));
        let total = sum(&all, &Stall::missed).max(1.0);
        write!(f, "{:<24}{:>9}{:>9}", format!("% of stall: {group}"), "all", "oracle's")?;
        Wait::ALL.iter().try_for_each(|wait| write!(f, "{:>9}", wait.label()))?;
        writeln!(f, "{:>9}", "freezes")?;
        for (cause, some) in rows.into_iter().chain([("all".into(), &all)]) {
            let share = |of: &dyn Fn(&Stall) -> f64| 100.0 * sum(some, of) / total + 0.0;
            write!(
                f,
                "{cause:<24}{:>9.1}{:>9.1}",
                share(&Stall::missed),
                share(&|it| it.unavoidable)
            )?;
            Wait::ALL
                .iter()
                .try_for_each(|&wait| write!(f, "{:>9.1}", share(&|it| it.waits[wait as usize])))?;
            writeln!(f, "{:>9}", some.iter().filter(|it| it.freeze > FROZEN_MS * 1e3).count())?;
        }
        writeln!(f)
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (group, stalls) in EXPLAINED.into_iter().zip(&self.stalls) {
            Tally::causes(f, group, stalls)?;
        }
        let models = Model::ALL.map(|it| (it.label(), self.models[it as usize].by_group()));
        for (group, ours) in self.ours.by_group() {
            write!(f, "{group:<26}")?;
            ours.figures().iter().try_for_each(|(name, _)| write!(f, "{name:>12}"))?;
            let theirs = models
                .iter()
                .filter_map(|(label, it)| Some((format!("model {label}"), *it.get(group)?)));
            for (system, score) in [("Skidline".into(), ours)].into_iter().chain(theirs) {
                write!(f, "\n{system:<26}")?;
                score.figures().iter().try_for_each(|(_, value)| write!(f, "{value:>12.3}"))?;
            }
            writeln!(f, "\n")?;
        }
        Ok(())
    }
}
