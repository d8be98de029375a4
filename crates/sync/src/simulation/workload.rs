//! How many refreshes the game's physics costs it, as learned from when it comes back.
//!
//! If two steps and the drawing don't fit one refresh, a game that has missed one owes two steps, which miss the next,
//! for ever. So a refresh that will overrun in any case also runs the frames of those that it will miss.
//! See `journal/slow-games.md`.

/// The most steps in one refresh that it keeps a record of.
const MOST_STEPS: usize = 12;
/// The most frames that it works ahead.
const MOST_AHEAD: i32 = 4;

#[derive(Debug, Default)]
pub struct Workload {
    /// By the number of steps: the frames by which the last such refresh overran.
    overruns: [u8; MOST_STEPS + 1],
    /// The last refresh with more steps than usual did.
    has_overrun: bool,
    /// The steps of this refresh so far, and the frames that a refresh usually lasts.
    steps: usize,
    usual: usize,
}

impl Workload {
    pub fn handle_steps(&mut self, steps: u32) {
        self.steps += steps as usize;
    }

    /// Takes the frames that the last refresh `took`, and that one usually does.
    /// Says whether its physics made it late, by no more than it can work ahead.
    pub fn handle_refresh(&mut self, took: usize, usual: usize) -> bool {
        let steps = std::mem::take(&mut self.steps);
        self.usual = usual;
        // A game that can keep up takes no more than a frame for a step, so anything longer was a hitch.
        if steps <= usual || steps > MOST_STEPS || took > steps {
            return false;
        }
        let overrun = took.saturating_sub(usual) as u8;
        // A busy machine misses a refresh by chance, but seldom two of these running.
        if std::mem::replace(&mut self.has_overrun, overrun > 0) {
            self.overruns[steps] = overrun;
        }
        // Fewer steps take no longer.
        self.overruns[..=steps].iter_mut().for_each(|it| *it = overrun.min(*it));
        (1..=MOST_AHEAD).contains(&overrun.into())
    }

    /// How many frames beyond the one that is due this refresh should show, after the steps so far.
    pub fn ahead(&self) -> i32 {
        self.overrun(self.steps).min(MOST_AHEAD)
    }

    /// Whether the steps so far cost as many frames as they make up, so that a game which is behind gains nothing by them.
    pub fn is_in_vain(&self) -> bool {
        let overrun = self.overrun(self.steps) as usize;
        overrun > 0 && self.steps <= (self.usual + overrun).min(MOST_STEPS)
    }

    /// The frames that it must have in hand, to make up for a missed one.
    pub fn reserve(&self) -> i32 {
        let is_enough = |&ahead: &i32| self.overrun(self.usual + 1 + ahead as usize) <= ahead;
        (0..MOST_AHEAD).find(is_enough).unwrap_or(MOST_AHEAD)
    }

    fn overrun(&self, steps: usize) -> i32 {
        self.overruns.iter().take(steps + 1).fold(0, |most, &it| it.max(most)).into()
    }
}

#[cfg(test)]
mod tests;
