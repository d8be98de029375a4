//! One life of an honest seat: what it holds, decides, reports and gives its game.

use std::borrow::Cow;

use skidline_sync::wire::{Cell, Mark, Term, Terms};
use skidline_sync::{Frame, PROTOCOL_VERSION, PerSeat, Seat, Seats};

use super::bench::Bench;
use super::code::{Halt, Roll, Rules, count, holdings, is_firm, keeps};
use super::heir::Heir;
use super::signed::{BASE, FARTHEST_VERDICT, Held, INTERVAL, Log, PerStream, Public, Report};
use crate::check::stream::StreamId;

#[derive(Clone, Debug)]
pub struct Process {
    pub seat: Seat,
    pub term: Term,
    /// The version of a forked stream that it is shown.
    pub side: usize,
    pub is_alive: bool,
    pub height: usize,
    held: PerStream<Held>,
    /// As each frame left it, from the base on.
    rolls: Vec<Roll>,
    pub released: Frame,
    /// The two newest reports of each process.
    heard: PerStream<[Option<usize>; 2]>,
    /// Whether it knows a naming.
    pub is_stopped: bool,
    pub halt: Option<Halt>,
    pub heir: Heir,
}

/// What a frame was released on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Grounds {
    Words,
    Holders,
}

pub const RULES: Rules = Rules { interval: INTERVAL, window: 600, protocol: PROTOCOL_VERSION };

pub fn step(roll: &Roll, cells: &PerSeat<Option<Cell>>) -> Roll {
    let mut next = roll.clone();
    next.step(cells, RULES, &mut Vec::new());
    next
}

impl Process {
    pub fn new((seat, term): StreamId, side: usize, base: Roll) -> Process {
        Process {
            seat,
            term,
            side,
            is_alive: true,
            height: 0,
            held: PerStream::default(),
            rolls: vec![base],
            released: BASE,
            heard: PerStream::default(),
            is_stopped: false,
            halt: None,
            heir: Heir::new(term == 0),
        }
    }

    pub fn id(&self) -> StreamId {
        (self.seat, self.term)
    }

    pub fn log<'a>(&self, public: &'a Public) -> &'a Log {
        &public.logs[self.height]
    }

    pub fn is_admitted(&self, public: &Public) -> bool {
        self.log(public).latest(self.seat) == self.term
    }

    pub fn held(&self, (seat, term): StreamId) -> Held {
        self.held[seat][usize::from(term)]
    }

    /// The last frame that it has decided.
    pub fn frame(&self) -> Frame {
        BASE + (self.rolls.len() as i32 - 1)
    }

    pub fn rolls(&self) -> &[Roll] {
        &self.rolls
    }

    pub fn at(&self, frame: Frame) -> Option<&Roll> {
        self.rolls.get(usize::try_from(frame - BASE).ok()?)
    }

    /// The roll that the frame after `frame` goes by.
    pub fn after(&self, public: &Public, frame: Frame) -> Cow<'_, Roll> {
        let mut roll = Cow::Borrowed(self.at(frame).expect("it has decided that"));
        for &(_, it) in self.log(public).lineup.amendments().iter().filter(|it| it.0 == frame) {
            roll.to_mut().amend(it, &mut Vec::new());
        }
        roll
    }

    pub fn present(&self, public: &Public) -> Cow<'_, Roll> {
        self.after(public, self.frame())
    }

    pub fn bench<'a>(&'a self, public: &'a Public, own: Option<StreamId>) -> Bench<'a> {
        let has_promises = own.is_some() && public.design.takes_promises;
        Bench { public, holder: self, own, has_promises, sees_all: false }
    }

    pub fn decide(&mut self, public: &Public) {
        while self.frame() < public.limit {
            // Its word and its halt go no further than it can sign its verdicts, or anyone can follow.
            let is_free = self.frame() < public.signable(self.seat) - FARTHEST_VERDICT;
            let roll = self.present(public);
            let cells = count(&roll, &self.bench(public, is_free.then_some(self.id())));
            let Some(cells) = cells.ok().filter(|_| !roll.stands_still()) else { return };
            self.rolls.push(step(&roll, &cells));
        }
    }

    /// The last frame that anyone could decide from the cells that it holds.
    pub fn sure(&self, public: &Public) -> Frame {
        let first = (public.stream(self.id()).signed() - FARTHEST_VERDICT).max(BASE);
        let is_last =
            |&it: &Frame| count(&self.after(public, it), &self.bench(public, None)).is_err();
        (first.0..self.frame().0).map(Frame).find(is_last).unwrap_or(self.frame())
    }

    /// The term that it asks for of `seat`, and the frame up to which it needs nothing. It skips a suspended seat's stream.
    pub fn follows(&self, public: &Public, roll: &Roll, seat: Seat) -> (Term, Frame) {
        let term = roll.term(seat).unwrap_or(self.log(public).latest(seat));
        (term, self.held((seat, term)).after(roll.since(seat).map_or(roll.frame(), |it| it - 1)))
    }

    /// Takes up to `most` of the cells that it wants of each of `seats`, as far as they `can_be_had`. Says whether there were any.
    pub fn fetch(
        &mut self,
        public: &Public,
        (seats, most): (Seats, i32),
        can_be_had: impl Fn(StreamId, Frame) -> bool,
    ) -> bool {
        let (roll, log, before) = (self.present(public), self.log(public), self.held);
        let mut wanted =
            Vec::from_iter(seats.iter().map(|it| (it, self.follows(public, &roll, it))));
        // A new process has to compare prints, also of cells that it would skip.
        for its in self.words(public).filter(|_| !self.heir.is_past && keeps("heir_skips_streams"))
        {
            let Some((word, _)) = its.word.filter(|it| it.0 <= self.frame()) else { continue };
            let then = self.after(public, word);
            for seat in seats {
                let own = self.follows(public, &then, seat);
                wanted.extend((Some(own) < its.acknowledged[seat]).then_some((seat, own)));
            }
        }
        let is_known =
            |it: &Cell| it.mark.ready.iter().all(|(seat, term)| term <= log.latest(seat));
        for (seat, (term, held)) in wanted {
            let id = (seat, term);
            let comes = |&frame: &Frame| {
                public.stream(id).cell(frame, self.side).is_some_and(is_known)
                    && can_be_had(id, frame)
            };
            let frames = (1..=most).map(|ahead| held + ahead).take_while(comes);
            frames.for_each(|it| self.held[seat][usize::from(term)].insert(it));
        }
        self.held != before
    }

    /// Its next cell, with `mark` and its verdicts. It would have the `doomed` seats removed, and the `welcome` ones readmitted.
    pub fn sign(&mut self, public: &Public, mut mark: Mark, [doomed, welcome]: [Seats; 2]) -> Cell {
        let (frame, roll) = (public.stream(self.id()).signed() + 1, self.present(public));
        for seat in self.log(public).lineup.members().without(self.seat) {
            let judged = mark.judges(frame, seat);
            if judged > BASE && !self.held[seat].iter().any(|it| it.has(judged)) {
                mark.lacked.insert(seat);
            }
        }
        let away = roll.suspended().without(self.seat);
        (mark.unheard, mark.expired) = (away & doomed, away & doomed);
        mark.ready = self.returning(public, &roll, away & welcome);
        self.held[self.seat][usize::from(self.term)].insert(frame);
        Cell { value: 0, mark }
    }

    /// Those of the suspended `seats` whose next cells it holds.
    pub fn returning(&self, public: &Public, roll: &Roll, seats: Seats) -> Terms {
        Terms::from_fn(|seat| {
            let (term, held) = seats.contains(seat).then(|| self.follows(public, roll, seat))?;
            (held > roll.frame()).then_some(term)
        })
    }

    /// Takes the next ruling. It ends if that replaces it or removes its seat.
    pub fn learn(&mut self, public: &Public) {
        let (before, log) = (self.log(public), &public.logs[self.height + 1]);
        self.height += 1;
        if log.lineup.turn() > before.lineup.turn() {
            (self.is_stopped, self.halt) = (false, None);
        }
        self.rolls.truncate((log.spares.min(self.frame()) - BASE) as usize + 1);
        self.is_alive &=
            log.latest(self.seat) <= self.term && log.lineup.members().contains(self.seat);
    }

    /// Rule 1: a word, and what it holds of each seat that played in that frame and is still active.  A halt ends its word.
    pub fn report(&self, public: &Public, is_presence: bool) -> Report {
        let halt = self.halt.filter(|_| keeps("word_after_halt"));
        let (present, frame) = (self.present(public), halt.map_or(self.frame(), |it| it.after));
        let (roll, design) = (self.after(public, frame), &public.design);
        let follows = |roll: &Roll, seat: Seat| {
            if seat.index() < design.seats { self.follows(public, roll, seat) } else { (0, BASE) }
        };
        let holds = holdings(&roll, frame, &self.bench(public, None));
        let acknowledged = |seat: Seat| {
            let most = if keeps("acks_without_limit") { design.reach } else { design.frames };
            let (term, held) = match keeps("acks_of_any_stream") {
                true => {
                    (roll.term(seat).filter(|_| holds[seat] > 0)?, frame + i32::from(holds[seat]))
                }
                false => follows(&roll, seat),
            };
            Some((term, held.min(frame + most)))
        };
        let acknowledges = self.heir.is_past && !is_presence && design.releases_on_holders;
        let furthest = frame + i32::from(holds.0.into_iter().max().unwrap_or(0));
        let is_past_its_limit = furthest > public.signable(self.seat) - FARTHEST_VERDICT;
        Report {
            by: self.id(),
            side: self.side,
            height: self.height,
            is_presence,
            is_stopped: self.is_stopped || is_past_its_limit && keeps("promises_past_the_limit"),
            word: self.heir.is_past.then(|| (frame, roll.digest())),
            held: PerSeat::from_fn(|seat| follows(&present, seat)),
            acknowledged: PerSeat::from_fn(|seat| acknowledged(seat).filter(|_| acknowledges)),
        }
    }

    pub fn hear(&mut self, public: &Public, index: usize) {
        let (seat, term) = public.reports[index].by;
        let heard = &mut self.heard[seat][usize::from(term)];
        *heard = [Some(index), heard[0]];
        self.note_report(public, &public.reports[index]);
    }

    /// Those that it has heard of the reports from that one on.
    pub fn reports_since<'a>(
        &'a self,
        public: &'a Public,
        first: usize,
    ) -> impl Iterator<Item = &'a Report> {
        let heard = self.heard.0.iter().flatten().flatten().flatten();
        heard.filter(move |&&index| index >= first).map(|&index| &public.reports[index])
    }

    /// The reports that are of admitted processes, by no longer a log than its own.
    pub fn words<'a>(&'a self, public: &'a Public) -> impl Iterator<Item = &'a Report> {
        self.reports_since(public, 0).filter(move |its| {
            (self.log(public).latest(its.by.0) == its.by.1 || !keeps("old_life_counts"))
                && (its.height <= self.height || !keeps("longer_log_counts"))
        })
    }

    /// Those of them whose words it has decided alike, each with that frame.
    pub fn agreeing<'a>(&'a self, public: &'a Public) -> impl Iterator<Item = (&'a Report, Frame)> {
        self.words(public).filter_map(|its| {
            let (frame, digest) = its.word?;
            (self.at(frame)?.digest() == digest).then_some((its, frame))
        })
    }

    /// Whether it holds just the cells that a report acknowledges.
    pub fn prints_alike(&self, public: &Public, its: &Report, word: Frame) -> bool {
        let mut acknowledged =
            its.acknowledged.iter().filter_map(|(seat, it)| Some((seat, (*it)?)));
        acknowledged.all(|(seat, (term, last))| {
            let is_forked = public.stream((seat, term)).fork.is_some_and(|it| it <= last);
            last <= word
                || !keeps("no_print")
                || self.held((seat, term)).after(word) >= last
                    && !(is_forked && its.side != self.side)
        })
    }

    /// Rule 2: what the next frame can be released on.
    pub fn grounds(&self, public: &Public) -> Option<Grounds> {
        let (frame, design) = (self.released + 1, &public.design);
        let decided = self.at(frame).filter(|_| !self.is_stopped)?;
        let gives_word = self.heir.is_past || !keeps("stranger_counts_itself");
        let words = self.agreeing(public).filter(|it| it.1 >= frame).map(|it| it.0.by.0);
        let words = public.obliging | words.chain(gives_word.then_some(self.seat)).collect();
        let sizes = self.memberships(public, frame);
        let is_enough = |givers: Seats, spare: usize| {
            let needed = |members: Seats| if members.len() > 2 { members.len() / 2 + 1 } else { 1 };
            sizes.iter().all(|&members| (givers & members).len() + spare >= needed(members))
        };
        if is_enough(words, 0) {
            return Some(Grounds::Words);
        }
        let is_plain = decided.dropped().is_empty() || !keeps("drops_on_holders");
        let roll = self.after(public, frame - 1);
        if !design.releases_on_holders || !is_plain || roll.term(self.seat) != Some(self.term) {
            return None;
        }
        let counts = |&(its, word): &(&Report, Frame)| {
            (!its.is_stopped || !keeps("acks_after_halt")) && self.prints_alike(public, its, word)
        };
        let (mut holders, played) =
            (PerSeat::from_fn(|_| words), roll.active() - decided.dropped());
        for (its, word) in self.agreeing(public).filter(counts) {
            let acknowledges = |seat| {
                let is_same_spell = roll.since(seat) <= Some(word) || !keeps("acks_of_any_stream");
                its.acknowledged[seat].is_some_and(|it| it.1 >= frame) && is_same_spell
            };
            played.filter(acknowledges).iter().for_each(|seat| holders[seat].insert(its.by.0));
        }
        let stands = |seat| {
            let bench = self.bench(public, Some(self.id()));
            is_enough(holders[seat], usize::from(!keeps("one_holder_fewer")))
                && (is_firm(&roll, seat, &bench) || !keeps("nothing_need_be_firm"))
        };
        played.iter().all(stands).then_some(Grounds::Holders)
    }

    /// The members that a strike before `frame` may be ruled by: those of its log, and those that each later removal leaves.
    fn memberships(&self, public: &Public, frame: Frame) -> Vec<Seats> {
        let members = self.log(public).lineup.members();
        let rolls =
            self.rolls[..(frame - BASE) as usize].iter().filter(|_| keeps("removals_ignored"));
        let mut all: Vec<_> =
            [members].into_iter().chain(rolls.map(|it| it.members() & members)).collect();
        all.dedup();
        all
    }
}
