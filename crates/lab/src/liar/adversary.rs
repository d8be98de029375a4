//! `adversary`: a liar with no script of its own. It follows rules, which a search breeds.
//!
//! Only [`wire`] knows what the parts of a datagram are.

mod edit;
mod window;
mod wire;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use skidline_sync::wire::{Cell, Part};
use skidline_sync::{Frame, PerSeat, Seat, Time, Wake};

use super::{Cheat, Letter, Timer, Turn};
use crate::scenario::{Action, Rule};
use window::Window;
pub use wire::PartKind;

/// How often it sends a part of its own again, in case of loss.
const REPEAT: Duration = Duration::from_millis(30);
/// Of each kind it keeps one part for replays this often.
const KEEP_EVERY: Duration = Duration::from_millis(50);

pub(super) struct Adversary {
    genes: Vec<Gene>,
    /// What it holds back, and until when.
    held: Vec<(Time, Seat, Part)>,
    /// Parts that it has heard or sent, oldest first.
    kept: BTreeMap<PartKind, VecDeque<(Time, Part)>>,
}

/// A rule at work.
struct Gene {
    rule: Rule,
    window: Window,
    /// What it keeps sending to each seat.
    wares: PerSeat<Option<Part>>,
    repeat: Timer,
}

fn millis(ms: u32) -> Duration {
    Duration::from_millis(ms.into())
}

impl Gene {
    fn applies(&self, now: Time, seat: Seat) -> bool {
        self.window.is_open(&self.rule, now) && self.rule.to.contains(seat)
    }

    /// When a part that is held now may go.
    fn release(&self, turn: &Turn) -> Time {
        let span = millis(self.rule.ms.max(1));
        let into = turn.on_for.unwrap_or_default().as_micros() % span.as_micros();
        let past = if self.rule.action == Action::Bunch { into as u64 } else { 0 };
        turn.now + (span - Duration::from_micros(past))
    }
}

impl Adversary {
    pub fn new(rules: &[Rule], me: Seat, twin: usize) -> Adversary {
        let gene = |rule: &Rule| {
            let (window, wares, repeat) = Default::default();
            Gene { rule: rule.clone(), window, wares, repeat }
        };
        let is_mine = |rule: &&Rule| {
            rule.by.is_none_or(|by| by == me) && rule.twin.is_none_or(|number| number == twin)
        };
        let genes = rules.iter().filter(is_mine).map(gene);
        Adversary { genes: genes.collect(), held: Vec::new(), kept: BTreeMap::new() }
    }

    /// The rules that have a say in its own cells just now. Those are the same for every receiver.
    fn mark_rules(&self, now: Time) -> impl Iterator<Item = &Rule> {
        let open = self.genes.iter().filter(move |gene| gene.window.is_open(&gene.rule, now));
        let writes = |rule: &&Rule| matches!(rule.action, Action::Alter | Action::Invent);
        open.map(|gene| &gene.rule).filter(|rule| rule.part == PartKind::Mark).filter(writes)
    }

    fn keep(&mut self, turn: &Turn, parts: &[Part]) {
        let rules = self.genes.iter().map(|gene| &gene.rule);
        for rule in rules.filter(|rule| rule.action == Action::Replay) {
            let kept = self.kept.entry(rule.part).or_default();
            if kept.back().is_none_or(|(at, _)| turn.now - *at >= KEEP_EVERY) {
                let part = parts.iter().find(|part| rule.part.covers(part, turn.forger.me));
                kept.extend(part.map(|part| (turn.now, part.clone())));
            }
        }
    }

    /// Opens the windows that are due, given that it has just heard `cues`.
    fn open_windows(&mut self, turn: &Turn, cues: &[Part]) {
        for Gene { rule, window, wares, repeat } in &mut self.genes {
            let is_cue = |cue: PartKind| cues.iter().any(|part| cue.covers(part, turn.forger.me));
            if !rule.cue.is_none_or(is_cue) || !window.try_open(rule, turn) {
                continue;
            }
            let ware = match rule.action {
                Action::Invent => wire::invent(rule, turn.forger),
                Action::Replay => {
                    let mut kept = self.kept.get(&rule.part).into_iter().flatten().rev();
                    let old = kept.find(|(at, _)| turn.now - *at >= millis(rule.ms));
                    old.map(|(_, part)| part.clone())
                }
                _ => continue,
            };
            let ware = ware.map(|part| edit::edited(part, rule, turn.forger));
            (*wares, *repeat) = (PerSeat::from_fn(|_| ware.clone()), Timer::default());
        }
    }
}

impl Cheat for Adversary {
    fn lead(&self, turn: &Turn) -> Option<i32> {
        let early = |rule: &Rule| {
            if rule.action == Action::Invent { rule.ms.saturating_mul(60) / 1000 } else { 0 }
        };
        self.mark_rules(turn.now).map(|rule| early(rule) as i32).max()
    }

    fn write(&mut self, turn: &mut Turn, _: Frame, cell: &mut Cell) {
        for rule in self.mark_rules(turn.now) {
            turn.attempt();
            *cell = wire::PlainCell::edit(*cell, |plain| edit::changed(plain, rule));
        }
    }

    fn hear(&mut self, turn: &mut Turn, from: Seat, parts: &mut Vec<Part>) {
        self.keep(turn, parts);
        self.open_windows(turn, parts);
        for gene in self.genes.iter_mut().filter(|gene| gene.applies(turn.now, from)) {
            let (rule, forger) = (&gene.rule, turn.forger);
            let covered = |part: &Part| rule.part.covers(part, forger.me);
            if rule.action == Action::Ignore {
                *turn.attempts += parts.extract_if(.., |part| covered(part)).count() as u64;
            } else if rule.action == Action::Mirror
                && let Some(part) = parts.iter().rfind(|part| covered(part))
            {
                let own = wire::signed_as_own(part.clone(), forger);
                gene.wares[from] = Some(edit::edited(own, rule, forger));
            }
        }
    }

    fn act(&mut self, turn: &mut Turn) {
        let now = turn.now;
        self.open_windows(turn, &[]);
        for gene in self.genes.iter_mut().filter(|gene| gene.window.is_open(&gene.rule, now)) {
            if gene.repeat.fires(now, REPEAT) {
                for to in gene.rule.to {
                    gene.wares[to].iter().for_each(|part| turn.send(to, vec![part.clone()]));
                }
            }
        }
        let mut due = PerSeat::<Vec<Part>>::default();
        self.held.extract_if(.., |held| held.0 <= now).for_each(|(_, to, it)| due[to].push(it));
        for (to, parts) in due.iter().filter(|(_, parts)| !parts.is_empty()) {
            turn.outbox.push(Letter { is_final: true, ..Letter::new(to, parts.clone()) });
        }
    }

    fn rewrite(&mut self, turn: &mut Turn, letter: &mut Letter) {
        self.keep(turn, &letter.parts);
        let (now, to, forger) = (turn.now, letter.to, turn.forger);
        for gene in self.genes.iter().filter(|gene| gene.applies(now, to)) {
            let rule = &gene.rule;
            let covered = |part: &mut Part| rule.part.covers(part, forger.me);
            match rule.action {
                Action::Drop => letter.parts.retain_mut(|part| !covered(part)),
                // Whole datagrams keep their stamps, as they would in a queue.
                Action::Hold | Action::Bunch if rule.part == PartKind::Any => {
                    letter.hold_until = letter.hold_until.max(Some(gene.release(turn)));
                }
                Action::Hold | Action::Bunch => {
                    let (until, parts) = (gene.release(turn), letter.parts.extract_if(.., covered));
                    self.held.extend(parts.map(|part| (until, to, part)));
                }
                Action::Alter => {
                    for part in letter.parts.iter_mut().filter(|it| rule.part.covers(it, forger.me))
                    {
                        *part = edit::edited(part.clone(), rule, forger);
                    }
                }
                _ => continue,
            }
            turn.attempt();
        }
    }

    fn wake(&self, now: Time) -> Option<Wake> {
        let on_datagram = self.genes.iter().any(|gene| gene.rule.cue.is_some());
        let at = self.held.iter().map(|held| held.0).fold(now + REPEAT, Time::min);
        (!self.genes.is_empty()).then_some(Wake { at, on_datagram })
    }
}
