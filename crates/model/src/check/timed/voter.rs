//! The library's `Agreement`, with what a node passes on of it.

use skidline_sync::wire::{Certificate, Round};
use skidline_sync::{PerSeat, Seat, Seats, Time};

use super::Cast;
use super::code::{Agreement, Ballot, Opinion, keeps};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Say<V> {
    Ballot(Seat, Round, Ballot<V>),
    Polka(Round, V, Seats),
    /// Each seat's last, from a voter that has moved on.
    GiveUps(PerSeat<Option<Round>>),
}

pub struct Voter<V> {
    me: Seat,
    pub agreement: Agreement<V, ()>,
    given_up: PerSeat<Option<Round>>,
    /// The rounds of the last polka that was posted, and of the last rival.
    posted: [Option<Round>; 2],
    /// Those two, if they have yet to go, and since when. One of a higher round takes their place.
    held: [Option<(Time, Say<V>)>; 2],
    has_moved_on: bool,
}

impl<V: Clone + Eq> Voter<V> {
    pub fn new(me: Seat, cast: Cast, rotation: u32) -> Voter<V> {
        Voter {
            me,
            agreement: Agreement::new(me, cast.seats, cast.quorum(), rotation),
            given_up: PerSeat::default(),
            posted: [None; 2],
            held: [None, None],
            has_moved_on: false,
        }
    }

    pub fn hear(&mut self, say: Say<V>, now: Time) {
        let round = self.agreement.round();
        match say {
            Say::Ballot(by, round, ballot) => {
                if ballot == Ballot::GiveUp {
                    self.given_up[by] = self.given_up[by].max(Some(round));
                }
                self.agreement.record(by, round, ballot, (), now);
            }
            Say::Polka(round, body, signers) if self.agreement.is_new_polka(round, &body) => {
                let signatures = signers.iter().map(|by| (by, ())).collect();
                self.agreement.record_polka(round, Certificate { body, signatures }, now);
            }
            Say::Polka(..) => {}
            Say::GiveUps(rounds) => {
                for (by, round) in rounds.iter().filter_map(|(by, round)| Some((by, (*round)?))) {
                    self.hear(Say::Ballot(by, round, Ballot::GiveUp), now);
                }
            }
        }
        self.has_moved_on |= self.agreement.round() > round;
        for (nth, (round, polka)) in self.agreement.highest_polkas().enumerate() {
            if self.posted[nth].replace(round) < Some(round) {
                let since = self.held[nth].as_ref().map_or(now, |held| held.0);
                self.held[nth] =
                    Some((since, Say::Polka(round, polka.body.clone(), polka.signers())));
            }
        }
    }

    /// Its next ballot, which it has yet to [`cast`](Self::cast).
    pub fn next(&mut self, opinion: &impl Opinion<V>, now: Time) -> Option<Ballot<V>> {
        self.agreement.handle_time(now, opinion.proposal().is_some());
        self.agreement.next(opinion, now)
    }

    pub fn cast(&mut self, ballot: Ballot<V>, now: Time) -> Say<V> {
        let say = Say::Ballot(self.me, self.agreement.round(), ballot);
        self.hear(say.clone(), now);
        say
    }

    /// What it passes on: any give-ups that moved it, and the polkas that it has held since `seen_by`.
    pub fn poll_relays(&mut self, seen_by: Time) -> Vec<Say<V>> {
        let has_moved_on = std::mem::take(&mut self.has_moved_on) && keeps("give_ups_kept");
        let [first, rival] = self.held.each_mut().map(|it| it.take_if(|it| it.0 <= seen_by));
        let polkas = [first.filter(|_| keeps("polka_kept")), rival.filter(|_| keeps("rival_kept"))];
        let polkas = polkas.into_iter().flatten().map(|(_, polka)| polka);
        polkas.chain(has_moved_on.then_some(Say::GiveUps(self.given_up))).collect()
    }
}
