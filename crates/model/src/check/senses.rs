//! What a peer sees for itself. The models choose it freely, which stands in for clocks and links.

use itertools::iproduct;
use skidline_sync::wire::{Certificate, Round, Ruling};
use skidline_sync::{Frame, PerSeat, Seat, Seats};

use super::Case;
use super::code::{Court, Opinion, Patience, Say, View};

/// A peer's opinion of all that seals don't decide, with the same gates as the session's docket.
pub struct Docket {
    pub wish: Option<Ruling>,
    pub started: bool,
    pub settled: Frame,
}

impl Opinion<Ruling> for Docket {
    fn wish(&self) -> Option<Ruling> {
        self.wish.clone().filter(|ruling| self.accepts(ruling))
    }

    fn accepts(&self, ruling: &Ruling) -> bool {
        match *ruling {
            Ruling::Start { .. } => !self.started,
            Ruling::Readmit { frame, .. } | Ruling::Remove { frame, .. } => frame > self.settled,
            Ruling::Suspend { .. } => false,
            Ruling::Release | Ruling::End(_) => self.started,
        }
    }
}

/// Every docket that a peer may have.
pub fn dockets(case: &Case, settled: Frame) -> Vec<Docket> {
    let wishes = case.motions.iter().cloned().map(Some).chain([None]);
    wishes.map(|wish| Docket { wish, started: case.height > 0, settled }).collect()
}

/// Every view that `me` may have while it holds at least `least` and its round is running.
pub fn views(case: &Case, me: Seat, court: &Court<()>, least: &PerSeat<Frame>) -> Vec<View> {
    let sealed = court.own_seal();
    let mut holdings = case.holdings(case.last_frame);

    holdings.retain(|held| held.iter().all(|(seat, &frame)| frame >= least[seat]));
    // It doubts any seat that it has lost, and what it has lost matters only until it seals.
    let losses = case.suspects.iter().filter(|lost| sealed.is_none() && !lost.contains(me));
    let doubts = case.suspects.iter().chain([&Seats::NONE]).map(|&doubted| (Seats::NONE, doubted));
    let troubles = losses.map(|&lost| (lost, lost)).chain(doubts);
    let waits = [Patience::Waiting, Patience::WaitedOut, Patience::Exhausted];
    let waits = waits.into_iter().filter(|&patience| patience <= case.patience);
    iproduct!(holdings, troubles, [false, true], waits)
        .map(|(held, (lost, doubted), obliging, patience)| View {
            held,
            lost,
            doubted,
            obliging,
            patience,
            ..View::default()
        })
        .collect()
}

/// What a session would say now: only a peer that is sitting votes, or times its round.
pub fn next_say(court: &Court<()>, view: &View, docket: &Docket) -> Option<Say> {
    match court.is_sitting(view, docket) {
        true => court.next(view, docket),
        false => court.answer(view).map(Say::Answer),
    }
}

/// Hands over a polka whole. The session has checked its signatures by then.
pub fn show_polka(court: &mut Court<()>, round: Round, ruling: &Ruling) {
    let polka = Certificate { body: ruling.clone(), signatures: Vec::new() };
    court.agreement.record_polka(round, polka);
}
