//! When a game is given a frame: the library's `Accord`, wired as `policy/standing.rs::on_words` is.
//!
//! A seat that only watches also waits for racers' words there. It is left out here, so that no claim rests on it.

use skidline_sync::Bytes;
use skidline_sync::wire::minority;

use super::super::code::keeps;
use super::*;

/// What honest games have been given.
#[derive(Default)]
pub struct Settled {
    digests: BTreeMap<Frame, Digest>,
    unpromised_after: Option<Frame>,
}

pub fn receipt(digest: &Digest) -> Bytes<4> {
    Bytes(*digest.0.first_chunk().expect("a digest is longer"))
}

impl Race {
    /// Gives its word to the others, and its game the frames that stand.
    pub(super) fn settle(&mut self, me: Seat) {
        let seats = self.cast.seats;
        let racer = self.racers[me].as_mut().expect("the seat is honest");
        let (settled, before) = (self.settled.as_mut().expect("games settle"), racer.peer.released);
        racer.accord.handle_history(&racer.peer.history, |_, digest| Some(receipt(digest)));
        racer.peer.release(racer.clock.min(racer.standing(seats)));
        let last = settled.unpromised_after.unwrap_or(Frame::NEVER).min(racer.peer.released);
        for roll in (before.0 + 1..=last.0).filter_map(|it| racer.peer.history.at(Frame(it))) {
            let first = settled.digests.entry(roll.frame()).or_insert(roll.digest());
            self.run.require(Claim::SettledIsFinal, *first == roll.digest());
        }
        // A racer may have yet to halt, and then does so no earlier than this.
        let halt = racer.peer.halts.of(me).filter(|_| keeps("halted_peer_gives_its_word"));
        if let Some(roll) =
            racer.peer.history.at(racer.promised().min(halt.unwrap_or(Frame::NEVER)))
        {
            let word = Word::Decided(me, roll.frame(), roll.digest());
            self.lines.send(me, word, &mut self.rng);
        }
    }

    /// Notes a strike that is beyond the bound: liars fill what a quorum shares with a game and its witnesses,
    /// and all of those may be liars or out of the race.
    pub(super) fn note_strike(&mut self, height: Height, strike: Strike) {
        let Strike { after, out, .. } = strike;
        let Cast { seats, liars, .. } = self.cast;
        let level = self.racers.0.iter().flatten().filter(|it| it.log.height() == height);
        let active = level.filter_map(|it| it.outlook(&self.streams).active_after(after)).next();
        let (gone, witnesses) = (seats - (active.unwrap_or(seats) - out), seats.len() / 2 + 1);
        let is_beyond = liars.len() + seats.len() >= witnesses + self.cast.quorum()
            && (liars | gone).len() >= witnesses;
        if let Some(settled) = self.settled.as_mut().filter(|_| is_beyond && !out.is_empty()) {
            // They could as well have struck there as have kept the frames after it.
            settled.unpromised_after.get_or_insert(strike.halted());
        }
    }
}

impl Racer {
    fn standing(&self, members: Seats) -> Frame {
        let history = &self.peer.history;
        let is_own =
            |it: &&Checkpoint| history.at(it.frame).is_some_and(|own| own.digest() == it.inputs);
        let reached = |seat| {
            let voted = self
                .checkpoints
                .votes_of(seat)
                .map(|it| &it.checkpoint)
                .filter(is_own)
                .map(|it| it.frame)
                .max();
            if seat == self.peer.me {
                Some(Frame::NEVER)
            } else {
                voted.max(self.accord.shared(seat))
            }
        };
        let others = match members.len() {
            _ if !keeps("own_word_settles") => 0,
            seats if seats > 2 && keeps("a_minority_settles") => seats / 2,
            seats => minority(seats),
        };
        let mut frames = Vec::from_iter(members.iter().filter_map(reached));
        frames.sort_unstable();
        let certified = self.checkpoints.newest().map(|it| &it.body).filter(is_own);
        let standing = frames.into_iter().nth_back(others).max(certified.map(|it| it.frame));
        standing.unwrap_or(FIRST_FRAME - 1)
    }
}
