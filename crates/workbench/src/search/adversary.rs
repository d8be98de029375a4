//! `skidline search --adversary`: liars that are bred toward the most damage.

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::{Result, ensure};
use rayon::prelude::*;
use skidline_lab::scenario::Scenario;
use skidline_lab::search::adversary::{Cost, Damage, Harm, Search, Trial, shrink};
use skidline_lab::seed::Seed;
use skidline_terminal::say;

use super::{SearchArgs, announce, save};
use crate::{Plan, Playable};

/// Of each harm, this many finds are cut down and shown.
const MOST_SHOWN: usize = 5;
/// A race that is cut down must still cost this share of what it did.
const NEARLY: f64 = 0.95;

/// What is worth telling of the races so far.
#[derive(Default)]
struct Finds {
    voids: usize,
    /// How many races did each harm, and the first that didn't inherit it.
    harms: BTreeMap<Harm, (usize, Vec<Trial>)>,
    /// For each base, among the races that nothing but lies befell.
    worst: BTreeMap<(String, Cost), Trial>,
}

impl Finds {
    fn add(&mut self, trial: Trial) {
        self.voids += usize::from(trial.damage.is_void);
        for cost in Cost::ALL.into_iter().filter(|_| trial.damage.is_calm) {
            let key = (trial.plan.scenario.name.clone(), cost);
            if self.worst.get(&key).is_none_or(|it| trial.damage[cost] > it.damage[cost]) {
                self.worst.insert(key, trial.clone());
            }
        }
        let Some(harm) = trial.damage.harm else { return };
        let (count, shown) = self.harms.entry(harm).or_default();
        *count += 1;
        if shown.is_empty() || trial.inherited < Some(harm) && shown.len() < MOST_SHOWN {
            shown.push(trial);
        }
    }
}

pub fn search<G: Playable>(args: &SearchArgs) -> Result<ExitCode> {
    let (races, liars) = (args.races.get(), usize::from(args.liars));
    let bases = match &args.bases[..] {
        [] if args.wide => Search::wide_bases(liars, args.seats.map(usize::from)),
        [] => Search::usual_bases(liars, args.seats.map(usize::from)),
        files => Scenario::load_all(files)?,
    };
    ensure!(!bases.is_empty(), "--seats: {liars} liars are no minority of so few");
    for base in &bases {
        ensure!(base.steady().len() > liars, "{}: too few steady seats for the liars", base.name);
    }
    let begin = if args.wide { Search::wide } else { Search::new };
    let mut search = begin(Seed(args.seed), bases, liars);
    let (mut finds, mut left) = (Finds::default(), races);
    while left > 0 {
        let trials = search.next_generation(left, |all| all.par_iter().map(damage::<G>).collect());
        left -= trials.len();
        trials.into_iter().for_each(|trial| finds.add(trial));
    }
    show_harms::<G>(args, &finds)?;
    show_costs::<G>(args, &finds)?;
    let counts = finds.harms.iter().rev().map(|(harm, (count, shown))| {
        format!("{count} with {harm} (first in race {})", shown[0].race)
    });
    let is_clean = finds.harms.is_empty();
    let found = if is_clean { "nothing found".into() } else { Vec::from_iter(counts).join(", ") };
    let (seed, voids) = (args.seed, finds.voids);
    say!("{races} races, liars {liars}, seed {seed}, {voids} void with a liar named: {found}");
    Ok(if is_clean { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn damage<G: Playable>(plan: &Plan) -> Damage {
    Damage::of(&plan.clone().playing::<G>())
}

fn show_harms<G: Playable>(args: &SearchArgs, finds: &Finds) -> Result<()> {
    let shown = finds.harms.iter().flat_map(|(harm, (_, all))| all.iter().map(|it| (*harm, it)));
    let cut_down = |(harm, trial): (Harm, &Trial)| {
        let plan = shrink(trial.plan.clone(), |plan| damage::<G>(plan).harm == Some(harm));
        (trial.race, format!("{harm}\n{}", damage::<G>(&plan).details), plan)
    };
    let all: Vec<_> = Vec::from_iter(shown).into_par_iter().map(cut_down).collect();
    all.iter().try_for_each(|(race, what, plan)| announce(args.out.as_deref(), *race, plan, what))
}

fn show_costs<G: Playable>(args: &SearchArgs, finds: &Finds) -> Result<()> {
    let cut_down = |((_, cost), trial): (&(String, Cost), &Trial)| {
        let enough = trial.damage[*cost] * NEARLY;
        shrink(trial.plan.clone(), |plan| damage::<G>(plan)[*cost] >= enough)
    };
    let plans: Vec<_> = finds.worst.par_iter().map(cut_down).collect();
    for (((base, cost), trial), plan) in finds.worst.iter().zip(plans) {
        let (label, worst) = (cost.figure().label(), trial.damage[*cost]);
        let line = format!("worst {label} on {base}: {worst:.2}, in race {}", trial.race);
        say!("{line}, and nearly that with seed {} and:", plan.seed.0);
        let genome = plan.scenario.to_toml();
        match args.out.as_deref().map(|out| out.join(format!("worst-{cost:?}").to_lowercase())) {
            Some(folder) => {
                std::fs::create_dir_all(&folder)?;
                say!("    {}", save(&folder, trial.race, &plan, &line)?.display());
            }
            None => say!("\n{}", &genome[genome.find("[[fault]]").unwrap_or(0)..]),
        }
    }
    Ok(())
}
