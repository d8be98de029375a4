//! Drawing rules, and small changes to them. It knows nothing of what any part means.

use skidline_sync::Seats;

use crate::scenario::{Action, Change, Edit, PartKind, Rule};
use crate::search::draw::Draw;
use crate::search::one_word;

/// An action that is listed twice is twice as likely.
const ACTIONS: &[Action] = {
    use Action::*;
    &[
        Drop, Drop, Hold, Bunch, Alter, Alter, Alter, Alter, Invent, Invent, Invent, Replay,
        Mirror, Mirror, Mirror, Hold, Ignore,
    ]
};

/// The race that rules are drawn for.
#[derive(Clone, Copy)]
pub(super) struct Table {
    pub gang: Seats,
    pub rivals: Seats,
    /// The rivals that may also be held up, cut off or restarted, and leave the faulty a minority.
    pub spare: Seats,
    pub twins: usize,
    pub race_ms: u32,
    /// A moment that many rules share, since tricks work together.
    pub from_ms: u32,
    /// See [`super::Search::wide`].
    pub is_wide: bool,
}

/// Each power of two in the range is as likely as the next.
pub(super) fn scale(draw: &mut Draw, low: u32, high: u32) -> u32 {
    let bits = |value: u32| (u32::BITS - value.leading_zeros()) as usize;
    let top = (1_usize << draw.count(bits(low), bits(high))) - 1;
    (draw.count(top / 2, top) as u32).clamp(low, high)
}

pub(super) fn near(draw: &mut Draw, value: u32) -> u32 {
    (f64::from(value) * draw.between(0.6, 1.5)).round() as u32
}

fn any_kind(draw: &mut Draw) -> PartKind {
    draw.one_of(PartKind::FIELDS).0
}

fn edit(draw: &mut Draw, kind: PartKind) -> Option<Edit> {
    let (_, fields) =
        PartKind::FIELDS.iter().find(|(it, fields)| *it == kind && !fields.is_empty())?;
    let field = draw.one_of(fields);
    let (change, value) = match draw.count(0, 9) {
        _ if PartKind::SETS.contains(&field) => {
            (draw.one_of(&[Change::Include, Change::Exclude, Change::Toggle]), 0)
        }
        _ if PartKind::FLAGS.contains(&field) => (Change::Set, draw.one_of(&[0, 0, 1])),
        0 => (Change::Erase, 0),
        1 | 2 => (Change::Set, draw.one_of(&[0, 0, 1, 2, 255, 65_535, 2_000_000_000])),
        3 => (Change::Add, i64::from(scale(draw, 1, 100_000)) * draw.one_of(&[-1, 1])),
        _ => (Change::Add, i64::from(scale(draw, 1, 60)) * draw.one_of(&[-1, 1])),
    };
    Some(Edit { field: field.into(), change, value })
}

impl Table {
    pub fn rule(self, draw: &mut Draw) -> Rule {
        if self.is_wide && draw.chance(0.5) {
            let victims = if self.spare.is_empty() { self.audience(draw) } else { self.spare };
            return Rule { from_ms: self.from_ms, ..one_word::rule(draw, self.rivals, victims) };
        }
        let action = draw.one_of(ACTIONS);
        let part = match action {
            Action::Invent => draw.one_of(PartKind::INVENTED),
            Action::Mirror if draw.chance(0.8) => draw.one_of(PartKind::COUNTED),
            _ if draw.chance(0.3) => draw.one_of(PartKind::COUNTED),
            Action::Alter if draw.chance(0.7) => draw.one_of(PartKind::CONSTANT),
            Action::Drop | Action::Hold | Action::Bunch if draw.chance(0.6) => {
                draw.one_of(&[PartKind::Any, PartKind::Inputs, PartKind::Inputs])
            }
            _ => any_kind(draw),
        };
        let edits = match action {
            Action::Alter => draw.count(1, 2),
            Action::Invent | Action::Replay | Action::Mirror => draw.one_of(&[0, 0, 1, 1, 2]),
            _ => 0,
        };
        let timed = matches!(action, Action::Hold | Action::Bunch | Action::Replay)
            || (action, part) == (Action::Invent, PartKind::Mark);
        let mut rule = Rule {
            to: self.audience(draw),
            by: (self.gang.len() > 1 && draw.chance(0.3)).then(|| draw.seat(self.gang)),
            twin: (self.twins > 1 && draw.chance(0.6)).then(|| draw.count(0, self.twins - 1)),
            from_ms: self.from_ms,
            ms: if timed { scale(draw, 15, 2000) } else { 0 },
            about: if edits > 0 || action == Action::Invent {
                self.subject(draw)
            } else {
                Seats::NONE
            },
            form: if action == Action::Invent { draw.count(0, 255) as u8 } else { 0 },
            edits: (0..edits).filter_map(|_| edit(draw, part)).collect(),
            ..Rule::new(action, part)
        };
        self.time(draw, &mut rule);
        rule
    }

    /// The same, told differently to the seats that `rule` leaves out.
    pub fn counterpart(self, draw: &mut Draw, rule: &Rule) -> Rule {
        let mut other = Rule { to: self.rivals - rule.to, ..rule.clone() };
        if other.to.is_empty() {
            other.to = self.audience(draw);
        }
        match rule.action {
            Action::Hold | Action::Bunch => other.ms = scale(draw, 15, 2000),
            Action::Drop | Action::Ignore => self.time(draw, &mut other),
            _ => other.edits = Vec::from_iter(edit(draw, rule.part)),
        }
        other
    }

    /// Changes one thing about `rule`.
    pub fn nudge(self, draw: &mut Draw, rule: &mut Rule) {
        match draw.count(0, 9) {
            0 => rule.to = self.audience(draw),
            1 => {
                let seat = Seats::NONE.with(draw.seat(self.rivals));
                rule.to = (rule.to | seat) - (rule.to & seat);
            }
            2 => self.time(draw, rule),
            3 => {
                let by = scale(draw, 10, 2000) as i32 * draw.one_of(&[-1, 1]);
                rule.from_ms = rule.from_ms.saturating_add_signed(by);
            }
            4 => rule.for_ms = rule.for_ms.map(|ms| near(draw, ms)),
            5 => rule.every_ms = rule.every_ms.map(|ms| near(draw, ms)),
            _ if matches!(rule.action, Action::Drop | Action::Ignore) => rule.part = any_kind(draw),
            _ if matches!(rule.action, Action::Hold | Action::Bunch) => {
                rule.ms = near(draw, rule.ms)
            }
            6 => rule.about = self.subject(draw),
            7 if rule.action == Action::Invent => rule.form = draw.count(0, 255) as u8,
            8 => {
                rule.edits.retain(|_| draw.chance(0.6));
                rule.edits.extend(edit(draw, rule.part));
            }
            _ => rule.edits.iter_mut().for_each(|edit| edit.value += draw.one_of(&[-4, -1, 1, 4])),
        }
    }

    fn time(self, draw: &mut Draw, rule: &mut Rule) {
        if draw.chance(0.4) {
            rule.from_ms = draw.count(0, self.race_ms as usize + 1000) as u32;
        }
        rule.for_ms = draw.chance(0.6).then(|| scale(draw, 20, 5000));
        let again = draw.chance(0.5);
        rule.every_ms = again.then(|| rule.for_ms.unwrap_or(0) + scale(draw, 20, 3000));
        rule.cue = draw.chance(0.2).then(|| any_kind(draw));
    }

    pub fn audience(self, draw: &mut Draw) -> Seats {
        let all = self.rivals.len();
        let any = draw.count(1, all.max(1));
        let count = draw.one_of(&[1, any, any, all.saturating_sub(1), all, all]);
        draw.seats(self.rivals, count)
    }

    fn subject(self, draw: &mut Draw) -> Seats {
        let some = self.audience(draw);
        draw.one_of(&[self.gang, some, some, self.gang | self.rivals])
    }
}
