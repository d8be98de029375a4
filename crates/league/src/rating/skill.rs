//! What the pairs of one race say of a player's skill. `journal/ratings.md` has the trials behind each number.
//!
//! A player's run is its skill and that race's luck. All its pairs depend on that one run, so they are not independent duels:
//! together they say how good the run was, and one run says only so much of the skill.

use std::cmp::Ordering;

/// Where every player begins.
pub const NEW: Skill = Skill { rating: 25.0, uncertainty: 25.0 / 3.0 };
/// How far one run strays from a player's skill. It is the unit of ratings.
pub const LUCK: f64 = 3.5;
/// Races take an uncertainty no lower.
pub const SETTLED: f64 = 3.0;
/// How much of what a race among equally doubtful players says is applied to the rating, and to the square of the uncertainty.
/// They were sorted by one another, so it proves far less of the gap to those further off than it seems to.
/// The surer the rivals' ratings are than the player's, the nearer both come to all of it.
const RATING_PACE: f64 = 0.25;
const CERTAINTY_PACE: f64 = 0.08;
/// A rival's rating is taken to be this much nearer the middle. Or luck alone would stretch the ladder for ever.
const REGRESSION: f64 = 0.02;
/// What a race adds to an uncertainty that an earlier release took below [`SETTLED`]. No score falls at a stroke.
const LOOSENING: f64 = 0.01;
/// The logistic curve with this slope has a standard deviation of 1.
const SLOPE: f64 = 1.81;
/// The runs that are weighed, in standard deviations: so many steps to each side, of this length.
const STEPS: (i32, f64) = (10, 0.4);

#[derive(Clone, Copy)]
pub struct Skill {
    pub rating: f64,
    pub uncertainty: f64,
}

/// What is expected of a side's run, which is the mean of its members'.
#[derive(Clone, Copy)]
pub struct Side {
    mean: f64,
    deviation: f64,
    members: f64,
    /// The mean square of their uncertainties.
    doubt: f64,
}

impl Side {
    pub fn of(members: &[Skill]) -> Side {
        let count = members.len() as f64;
        let doubt = members.iter().map(|it| it.uncertainty.powi(2)).sum::<f64>() / count;
        let mean = members.iter().map(|it| it.rating).sum::<f64>() / count;
        Side { mean, deviation: ((doubt + LUCK.powi(2)) / count).sqrt(), members: count, doubt }
    }

    /// The chance that a `run` comes out so against this side. A draw is half a win and half a loss.
    fn chance(&self, run: f64, outcome: Ordering) -> f64 {
        let par = self.mean - REGRESSION * (self.mean - NEW.rating);
        // The limit keeps a product of chances from being nothing at all.
        let odds = (SLOPE * (run - par) / self.deviation).clamp(-40.0, 40.0).exp();
        let share = match outcome {
            Ordering::Less => odds,
            Ordering::Equal => odds.sqrt(),
            Ordering::Greater => 1.0,
        };
        share / (1.0 + odds)
    }
}

/// `player` is of `side`, whose place was less than, equal to or greater than that of each of `rivals`.
pub fn after(player: Skill, side: Side, rivals: &[(Side, Ordering)]) -> Skill {
    if rivals.is_empty() {
        return player;
    }
    let (mut total, mut sum, mut squares) = (0.0, 0.0, 0.0);
    for above_par in (-STEPS.0..=STEPS.0).map(|it| f64::from(it) * STEPS.1) {
        let run = side.mean + above_par * side.deviation;
        let chances = rivals.iter().map(|&(rival, outcome)| rival.chance(run, outcome));
        let weight = (-above_par.powi(2) / 2.0).exp() * chances.product::<f64>();
        total += weight;
        sum += weight * above_par;
        squares += weight * above_par.powi(2);
    }
    let above_par = sum / total;
    let learnt = 1.0 - (squares / total - above_par.powi(2));
    let variance = player.uncertainty.powi(2);
    let gain = variance / (side.members * side.deviation);
    let theirs = rivals.iter().map(|it| it.0.doubt).sum::<f64>() / rivals.len() as f64;
    let pace = |least: f64| 1.0 - (1.0 - least) * (theirs / variance).min(1.0);
    let uncertainty = (variance - pace(CERTAINTY_PACE) * gain.powi(2) * learnt).sqrt();
    Skill {
        rating: player.rating + pace(RATING_PACE) * gain * above_par,
        uncertainty: uncertainty.max(SETTLED.min(player.uncertainty + LOOSENING)),
    }
}
