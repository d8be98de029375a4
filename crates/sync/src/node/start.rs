//! The start: which lives this peer would begin the race with.

use super::Node;
use crate::protocol::ruling::Ruling;
use crate::{Life, PerSeat, Seat};

impl Node {
    /// Whether the roster lets `life` help to start the race.
    pub(super) fn may_start(&self, seat: Seat, life: Life) -> bool {
        self.roster().first_life(seat).is_none_or(|first| first == life)
    }

    pub(super) fn start(&self) -> Option<Ruling> {
        let lives = PerSeat::from_fn(|seat| Some(self.door.latest(seat)?.body.life));
        let waited = self.now.session - self.finale.created() >= self.config.lobby_wait;
        let everyone = lives.present() == self.log.lineup().members();
        let enough = waited && lives.present().len() >= self.log.quorum();
        (everyone || enough).then_some(Ruling::Start { lives, setup: self.setup })
    }

    pub(super) fn accepts_lives(&self, lives: &PerSeat<Option<Life>>) -> bool {
        let fair = |(seat, life): (Seat, &Option<Life>)| match *life {
            Some(life) => self.door.has_knocked(seat, life) || self.door.is_fickle(seat),
            None => self.door.latest(seat).is_none(),
        };
        lives.present().len() >= self.log.quorum() && lives.iter().all(fair)
    }
}
