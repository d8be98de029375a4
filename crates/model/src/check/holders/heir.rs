//! Rule 7: how a new process comes past what its seat's last life has said.

use skidline_sync::{Frame, PerSeat, Seats};

use super::code::keeps;
use super::process::Process;
use super::signed::{Public, Report};

/// What a process knows from the reports whose senders knew of its admission.
#[derive(Clone, Debug, Default)]
pub struct Heir {
    /// Only then does it halt, give its word, or count itself.
    pub is_past: bool,
    /// The earliest word of each seat.
    words: PerSeat<Option<Frame>>,
    /// The seats whose second lives have answered, and have given no word.
    wordless: Seats,
    /// The seats that it has found to have its history and its cells.
    agreeing: Seats,
}

impl Heir {
    pub fn new(is_first_life: bool) -> Heir {
        Heir { is_past: is_first_life, ..Heir::default() }
    }
}

impl Process {
    fn is_informed(&self, public: &Public, its: &Report) -> bool {
        let (log, (seat, term)) = (self.log(public), its.by);
        let is_late = its.height >= log.admitted[self.seat] || !keeps("old_reports_will_do");
        self.is_admitted(public) && log.latest(seat) == term && is_late
    }

    pub fn note_report(&mut self, public: &Public, its: &Report) {
        if self.heir.is_past || !self.is_informed(public, its) {
            return;
        }
        let (seat, word) = (its.by.0, its.word.map(|it| it.0));
        let earliest = self.heir.words[seat].into_iter().chain(word).min();
        self.heir.words[seat] = earliest;
        self.heir.wordless.remove(seat);
        if word.is_none() && !its.is_presence {
            self.heir.wordless.insert(seat);
        }
    }

    pub fn inherit(&mut self, public: &Public) {
        if self.heir.is_past || !self.is_admitted(public) {
            return;
        }
        let agrees = |its: &&Report| self.is_informed(public, its) && self.has_kept_up(public, its);
        let agreeing = self.words(public).filter(agrees).map(|it| it.by.0).collect();
        self.heir.agreeing = self.heir.agreeing | agreeing;
        let lineup = &self.log(public).lineup;
        let others = lineup.members().without(self.seat);
        let agreeing = (self.heir.agreeing | public.obliging) & others;
        let have_all_answered = (others - agreeing - self.heir.wordless).is_empty();
        self.heir.is_past = agreeing.len() >= lineup.quorum()
            || have_all_answered && keeps("heirs_wait_for_one_another")
            || !keeps("heir_halts_at_once");
    }

    /// Whether it has decided and holds all that the sender of a report has vouched for.
    fn has_kept_up(&self, public: &Public, its: &Report) -> bool {
        let Some((word, digest)) = its.word else { return false };
        let is_alike = |own| own == digest || !keeps("heir_takes_any_side");
        let holds_as_much = || {
            let roll = self.present(public);
            roll.active().iter().all(|it| self.follows(public, &roll, it) >= its.held[it])
        };
        // A presence has no print. But a word that much later has passed all that was acknowledged before.
        let has_its_cells = || match its.is_presence {
            true => {
                self.heir.words[its.by.0].is_some_and(|it| word - it >= public.design.reach)
                    || !keeps("any_presence_will_do")
            }
            false => self.prints_alike(public, its, word) || !keeps("deciding_is_enough"),
        };
        !keeps("holding_is_enough") && holds_as_much()
            || self.at(word).is_some_and(|it| is_alike(it.digest()))
                && (!public.design.releases_on_holders || has_its_cells())
    }
}
