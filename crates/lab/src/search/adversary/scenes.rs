//! Scenes: the genes that say which twin is shown to whom, and what else befalls the race meanwhile.
//!
//! They know nothing of the protocol. Each becomes a few ordinary faults.

use std::time::Duration;

use skidline_sync::{Seat, Seats};

use super::genes::{Table, near, scale};
use crate::scenario::{
    Action, Change, Direction, Disk, Edit, Fault, FaultKind, Lie, PartKind, Rule, Scenario, millis,
};
use crate::search::draw::Draw;

/// The scripted lies that do nothing but spend the others' bandwidth and time.
const DRAINS: &[Lie] = &[Lie::Beg, Lie::Beg, Lie::Churn, Lie::ManyLives, Lie::Flood];
/// A flood is costly to simulate.
const LONGEST_FLOOD_MS: u32 = 1000;

#[derive(Clone, Copy, Debug)]
enum Moment {
    Start,
    Ms(u32),
    Finish,
}

/// A stretch of the race.
#[derive(Clone, Debug)]
pub(super) struct Scene {
    from: Moment,
    for_ms: Option<u32>,
    /// The liars whose twins it shows, and the rivals that each twin is shown to.
    by: Seats,
    views: Vec<Seats>,
    /// Each twin hears everyone, and not only its own view.
    eavesdrops: bool,
    /// The liars whose twins part their inputs.
    forks: Seats,
    /// Rules whose times count from its beginning.
    rules: Vec<Rule>,
    /// What is done to the links between the first view and the other rivals.
    gulf: Option<Gulf>,
    /// One more fault, with the scene's times.
    mishap: Option<Fault>,
}

#[derive(Clone, Copy, Debug)]
struct Gulf {
    /// Without it the links are cut, which only a lone liar may have.
    delay_ms: Option<u32>,
    direction: Direction,
}

impl Scene {
    /// Adds its faults to `scenario`.
    pub fn stage(&self, scenario: &mut Scenario, rivals: Seats) {
        let lie = |seats| Fault { lie: Some(Lie::Adversary), ..self.fault(FaultKind::Lie, seats) };
        let list = |seats: &Seats| Vec::from_iter(*seats);
        let views = Vec::from_iter(self.views.iter().map(list));
        let hears = vec![list(&rivals); if self.eavesdrops { views.len() } else { 0 }];
        scenario.faults.push(Fault { views, hears, rules: self.rules.clone(), ..lie(self.by) });
        if !self.forks.is_empty() {
            let rules = (1..self.views.len()).map(other_inputs).collect();
            scenario.faults.push(Fault { forks: true, rules, ..lie(self.forks) });
        }
        if let Some(mishap) = &self.mishap {
            let Fault { at_s, at_start, at_finish, for_s, .. } = lie(self.by);
            let for_s = mishap.for_s.or(for_s);
            scenario.faults.push(Fault { at_s, at_start, at_finish, for_s, ..mishap.clone() });
        }
        let mut sides = [self.views[0], rivals - self.views[0]];
        sides.sort_by_key(|side| side.len());
        if let Some(gulf) = self.gulf.filter(|_| !sides[0].is_empty()) {
            self.stage_gulf(scenario, gulf, sides);
        }
    }

    fn stage_gulf(&self, scenario: &mut Scenario, gulf: Gulf, [near, far]: [Seats; 2]) {
        let kind = if gulf.delay_ms.is_some() { FaultKind::Delay } else { FaultKind::Cut };
        let others = Some(far.iter().collect());
        let mut fault = Fault { others, direction: gulf.direction, ..self.fault(kind, near) };
        if let Some(wanted) = gulf.delay_ms {
            // The links stay timely: they lose nothing, and no delays add up to too much.
            let network = &mut scenario.network;
            (network.loss, network.corrupt, network.outage_every_s) = (0.0, 0.0, 0.0);
            let taken = |(from, to): (Seat, Seat)| {
                let others = scenario.most_delay(from, to, |it| scenario.may_overlap(it, &fault));
                scenario.network.delay(from, to) + millis(scenario.network.jitter_ms) + others
            };
            let links = near.iter().flat_map(|a| far.iter().flat_map(move |b| [(a, b), (b, a)]));
            let slowest = links.filter(|&(from, to)| fault.delays(from, to)).map(taken).max();
            let room = Scenario::SLOWEST_LINK.saturating_sub(slowest.unwrap_or(Duration::MAX));
            fault.ms = Some(wanted.min(room.as_millis() as u32).into());
        }
        scenario.faults.extend(Some(fault).filter(|fault| fault.ms != Some(0.0)));
    }

    fn fault(&self, kind: FaultKind, seats: Seats) -> Fault {
        Fault {
            at_s: if let Moment::Ms(ms) = self.from { Some(seconds(ms)) } else { None },
            at_start: matches!(self.from, Moment::Start),
            at_finish: matches!(self.from, Moment::Finish),
            for_s: self.for_ms.map(seconds),
            ..Fault::new(kind, seats)
        }
    }
}

fn seconds(ms: u32) -> f64 {
    f64::from(ms) / 1e3
}

/// Has a twin press something other than its player does.
fn other_inputs(twin: usize) -> Rule {
    let edit = Edit { field: "cell.value".into(), change: Change::Add, value: twin as i64 };
    Rule { twin: Some(twin), edits: vec![edit], ..Rule::new(Action::Alter, PartKind::Mark) }
}

impl Table {
    pub fn scene(self, draw: &mut Draw) -> Scene {
        let mut scene = Scene {
            from: self.moment(draw),
            for_ms: self.span(draw),
            by: if draw.chance(0.8) { self.gang } else { self.some_liars(draw) },
            views: self.views(draw),
            eavesdrops: draw.chance(0.3),
            forks: if draw.chance(0.12) { self.some_liars(draw) } else { Seats::NONE },
            rules: Vec::new(),
            gulf: draw.chance(0.7).then(|| self.gulf(draw)),
            mishap: draw.chance(0.4).then(|| self.mishap(draw)),
        };
        scene.rules.extend((0..draw.one_of(&[0, 0, 0, 1, 1])).map(|_| self.opening_rule(draw)));
        scene
    }

    /// A scene that begins soon after `first`, or just as that ends. Half have the same views.
    pub fn sequel(self, draw: &mut Draw, first: &Scene) -> Scene {
        let mut scene = self.scene(draw);
        if let Moment::Ms(ms) = first.from {
            let gap = first.for_ms.filter(|_| draw.chance(0.4));
            scene.from = Moment::Ms(ms + gap.unwrap_or_else(|| scale(draw, 50, 2000)));
        }
        if draw.chance(0.5) {
            scene.views = first.views.clone();
        }
        scene
    }

    /// Changes one thing about `scene`.
    pub fn restage(self, draw: &mut Draw, scene: &mut Scene) {
        match (draw.count(0, 12), scene.from) {
            (0 | 1, Moment::Ms(ms)) => {
                let by = scale(draw, 10, 1000) as i32 * draw.one_of(&[-1, 1]);
                scene.from = Moment::Ms(ms.saturating_add_signed(by));
            }
            (0..=2, _) => scene.from = self.moment(draw),
            (3, _) => scene.for_ms = self.span(draw),
            (4, _) => scene.for_ms = scene.for_ms.map(|ms| near(draw, ms)),
            (5, _) => scene.views = self.views(draw),
            (6, _) => scene.views.rotate_left(1),
            (7, _) => (scene.by, scene.eavesdrops) = (self.some_liars(draw), draw.chance(0.5)),
            (8, _) if scene.forks.is_empty() => scene.forks = self.some_liars(draw),
            (8, _) => scene.forks = Seats::NONE,
            (9, _) => scene.gulf = draw.chance(0.8).then(|| self.gulf(draw)),
            (10, _) => scene.mishap = draw.chance(0.8).then(|| self.mishap(draw)),
            (11, _) if !scene.rules.is_empty() => {
                let index = draw.count(0, scene.rules.len() - 1);
                Table { from_ms: 0, ..self }.nudge(draw, &mut scene.rules[index]);
            }
            _ => {
                scene.rules.retain(|_| draw.chance(0.6));
                scene.rules.push(self.opening_rule(draw));
            }
        }
    }

    fn opening_rule(self, draw: &mut Draw) -> Rule {
        Rule { from_ms: 0, ..self.rule(draw) }
    }

    fn moment(self, draw: &mut Draw) -> Moment {
        let race_ms = self.race_ms as usize;
        match draw.count(0, 19) {
            0 => Moment::Start,
            1..=4 => Moment::Finish,
            5..=7 => Moment::Ms(draw.count(race_ms * 8 / 10, race_ms * 12 / 10) as u32),
            _ => Moment::Ms(draw.count(0, race_ms) as u32),
        }
    }

    fn span(self, draw: &mut Draw) -> Option<u32> {
        draw.chance(0.45).then(|| scale(draw, 100, 8000))
    }

    fn some_liars(self, draw: &mut Draw) -> Seats {
        let count = draw.count(1, self.gang.len());
        draw.seats(self.gang, count)
    }

    /// Mostly the rivals in two halves. Otherwise parts of any size, which may overlap or leave some out.
    fn views(self, draw: &mut Draw) -> Vec<Seats> {
        let mut views = vec![Seats::NONE; self.twins];
        match draw.count(0, 9) {
            0..=5 => {
                let half = (self.rivals.len() + draw.count(0, 1)) / 2;
                views[0] = draw.seats(self.rivals, half);
                views[draw.count(1, self.twins - 1)] = self.rivals - views[0];
            }
            6 | 7 => {
                self.rivals.iter().for_each(|it| views[draw.count(0, self.twins - 1)].insert(it))
            }
            _ => {
                views.fill_with(|| if draw.chance(0.6) { self.audience(draw) } else { Seats::NONE })
            }
        }
        views
    }

    fn gulf(self, draw: &mut Draw) -> Gulf {
        use Direction::{Both, In, Out};
        let longest = Scenario::SLOWEST_LINK.as_millis() as usize;
        let any = draw.count(20, longest);
        let is_cut = self.gang.len() == 1 && self.rivals.len() >= 3 && draw.chance(0.3);
        let delay_ms = (!is_cut).then(|| draw.one_of(&[any, longest, longest]) as u32);
        Gulf { delay_ms, direction: draw.one_of(&[Both, Both, Both, Both, In, Out]) }
    }

    fn mishap(self, draw: &mut Draw) -> Fault {
        use FaultKind::{Cut, Hitch, Kill, Pause, Quit};
        if draw.chance(0.35) {
            let lie = draw.one_of(DRAINS);
            let is_flood = lie == Lie::Flood;
            let victims = if is_flood { draw.seats(self.rivals, 1) } else { self.audience(draw) };
            return Fault {
                lie: Some(lie),
                others: Some(victims.iter().collect()),
                for_s: is_flood.then(|| seconds(scale(draw, 100, LONGEST_FLOOD_MS))),
                ..Fault::new(FaultKind::Lie, self.some_liars(draw))
            };
        }
        let count = draw.one_of(&[1, 1, 2, 2, 3]);
        let seats = draw.seats(self.gang | self.spare, count);
        let kind = draw.one_of(&[Pause, Pause, Pause, Kill, Kill, Kill, Cut, Cut, Hitch, Quit]);
        if self.is_wide && draw.chance(0.5) {
            let kind = draw.one_of(&[Hitch, Hitch, Quit, Quit, Cut, FaultKind::Glitch]);
            return Fault { for_s: Some(draw.between(4.0, 18.0)), ..Fault::new(kind, seats) };
        }
        Fault {
            for_s: draw.chance(0.8).then(|| seconds(scale(draw, 100, 4000))),
            disk: if kind == Kill { draw.one_of(&[Disk::Keep, Disk::Empty]) } else { Disk::Keep },
            ..Fault::new(kind, seats)
        }
    }
}
