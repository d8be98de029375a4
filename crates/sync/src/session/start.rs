//! The start: which lives this peer would begin the race with.

use super::Session;
use crate::rulings::Ruling;
use crate::{Game, PerSeat, Seat};

impl<G: Game> Session<G> {
    pub(super) fn is_fickle(&self, seat: Seat) -> bool {
        self.door.is_fickle(seat, self.log.lineup().terms(seat).len())
    }

    pub(super) fn start(&self) -> Option<Ruling> {
        let life_of =
            |seat| if seat == self.me { Some(self.life) } else { Some(self.knock_of(seat)?.life) };
        let lives = PerSeat::from_fn(life_of);
        let waited = self.now.session - self.finale.created() >= self.config.lobby_wait;
        let everyone = lives.present() == self.log.lineup().members();
        let enough = waited && lives.present().len() >= self.log.quorum();
        (everyone || enough).then_some(Ruling::Start { lives, setup: self.setup })
    }

    pub(super) fn accepts_lives(&self, lives: &PerSeat<Option<crate::Life>>) -> bool {
        let fair = |(seat, life): (Seat, &Option<crate::Life>)| match *life {
            Some(life) if seat == self.me => life == self.life,
            Some(life) => self.door.has_knocked(seat, life) || self.is_fickle(seat),
            None => seat != self.me && self.knock_of(seat).is_none(),
        };
        lives.present().len() >= self.log.quorum() && lives.iter().all(fair)
    }
}
