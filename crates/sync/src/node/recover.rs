//! Giving up this peer's own state for a certified one, to rejoin or to repair.

use std::sync::Arc;
use std::time::Duration;

use super::Node;
use crate::feed::Load;
use crate::protocol::FIRST_FRAME;
use crate::protocol::checkpoint::{Checkpoint, CheckpointCertificate};
use crate::protocol::snapshot::{PIECE, PieceId, Snapshot};
use crate::recovery::fetch::Fetch;
use crate::{Certified, FRAMES_PER_SECOND, Frame, LoadReason, Seat, Seats, Time};

/// If fewer peers than it would like have offered a snapshot, a peer waits this long for more.
const OFFER_WAIT: Duration = Duration::from_millis(1500);
/// Frames after a checkpoint by which it has its certificate, if it is going to get one.
const CERTIFIED_BY: i32 = 30;

/// A repair fetches a snapshot up to this size. A bigger one would not come before the next
/// checkpoint, so the peer goes back to its own last certified one and plays forward again. So
/// does one whose fetch is taking too long.
const QUICK_FETCH: u32 = 32 * 1024;

/// The most frames of inputs that are asked for instead of such a snapshot. Peers keep somewhat more.
const LONG_REPLAY: i32 = 12 * FRAMES_PER_SECOND;

fn is_slow(checkpoint: &Checkpoint) -> bool {
    checkpoint.outline.state_bytes > QUICK_FETCH
}

#[derive(Debug)]
pub(super) struct Recovery {
    need: Option<Need>,
    /// The frame last loaded. Checkpoints up to there say nothing of the present state.
    loaded: Frame,
    /// The newest checkpoint that a repair was made for.
    repaired: Frame,
    /// How far the newest checkpoint was ahead of the last snapshot, by the time that had come.
    stale_by: i32,
}

#[derive(Debug)]
struct Need {
    why: LoadReason,
    offered_by: Seats,
    first_offer: Option<Time>,
    fetch: Option<(Fetch, Certified)>,
}

impl Default for Recovery {
    fn default() -> Recovery {
        Recovery { need: None, loaded: Frame::START, repaired: Frame::START, stale_by: 0 }
    }
}

impl Recovery {
    pub fn is_needed(&self) -> bool {
        self.need.is_some()
    }

    /// Whether the present state is of no use at all.
    pub fn is_rejoining(&self) -> bool {
        self.need.as_ref().is_some_and(|need| need.why == LoadReason::Rejoin)
    }

    pub fn loaded(&self) -> Option<Frame> {
        Some(self.loaded).filter(|&frame| frame > Frame::START)
    }

    pub fn rejoin(&mut self) {
        self.begin(LoadReason::Rejoin).why = LoadReason::Rejoin;
    }

    fn begin(&mut self, why: LoadReason) -> &mut Need {
        self.need.get_or_insert(Need {
            why,
            offered_by: Seats::NONE,
            first_offer: None,
            fetch: None,
        })
    }

    pub fn fetch(&mut self) -> Option<&mut Fetch> {
        self.need.as_mut()?.fetch.as_mut().map(|(fetch, _)| fetch)
    }

    pub fn take_piece(&mut self, from: Seat, frame: Frame, id: PieceId, bytes: &[u8], now: Time) {
        if let Some(fetch) = self.fetch().filter(|fetch| fetch.checkpoint.frame == frame) {
            fetch.receive(from, id, bytes, now);
        }
    }
}

impl Node {
    pub(super) fn take_offer(&mut self, from: Seat, offer: Option<CheckpointCertificate>) {
        // Whether a certificate has a quorum depends on the log, of which more may be to come.
        let early = offer.as_ref().is_some_and(|it| !it.has_quorum(&self.log));
        if !self.recovery.is_needed() || !self.log.started() || early {
            return;
        }
        let newest = self.checkpoints.newest().map(|newest| newest.body.frame);
        if let Some(certificate) = offer.filter(|offer| Some(offer.body.frame) > newest) {
            if !self.vet(from, |session, notary| certificate.holds(&session.log, notary)) {
                return;
            }
            self.take_certificate(certificate);
        }
        if let Some(need) = &mut self.recovery.need {
            need.offered_by.insert(from);
            need.first_offer.get_or_insert(self.now.session);
        }
    }

    /// Finds out whether this peer needs a snapshot, and loads one when it has it.
    pub(super) fn recover(&mut self) {
        // The need stays: a proof that comes at the finish may yet lose to the result.
        if self.has_failed_closed() || self.follower.is_loading() {
            return;
        }
        self.diagnose();
        let Some(why) = self.recovery.need.as_ref().map(|need| need.why) else { return };
        // Settled frames are never given up by a peer that is still racing in step with the rest.
        if why == LoadReason::Rejoin && !self.has_dropped_out() {
            return;
        }
        if let Some((snapshot, certified)) = self.obtain(why) {
            self.follower.load(Load { snapshot, certified, why });
        }
    }

    /// Whether this peer's own roll, or the log, says that it is not racing.
    fn has_dropped_out(&self) -> bool {
        !self.is_active()
            || !self.log.lineup().racing().contains(self.me)
            || self.log.outcome().is_some()
    }

    /// Whether the newest snapshot is a quicker way to the present than its inputs and its physics.
    fn is_left_behind(&self) -> bool {
        // The votes of the newest certificate may be long gone, and so may the inputs that it needs.
        let gap = self.reported_frame().map_or(0, |reported| reported - self.history.frame());
        if gap > LONG_REPLAY && self.standstill.is_hopeless() {
            return true;
        }
        let Some(newest) = self.checkpoints.newest().map(|it| &it.body) else { return false };
        let interval = self.history.rules().interval;
        let far = if is_slow(newest) { LONG_REPLAY } else { LONG_REPLAY.min(2 * interval) };
        // Fetching again is no use while this peer is gaining on the race.
        let losing = far.max(self.recovery.stale_by + interval);
        newest.frame - self.follower.settled() > losing
    }

    fn diagnose(&mut self) {
        if let Some(newest) = self.checkpoints.newest()
            && let Some(own) = self.shelf.matching(&newest.body)
        {
            self.shelf.trust(own.clone());
        }
        if self.recovery.is_rejoining() {
            return;
        }
        if self.is_left_behind() && self.has_dropped_out() {
            self.recovery.rejoin();
        } else if let Some(frame) =
            self.divergence().filter(|&frame| frame > self.recovery.repaired)
        {
            self.recovery.repaired = frame;
            self.keep_divergent(frame);
            self.recovery.begin(LoadReason::Repair);
        }
    }

    /// The checkpoint at which this peer's state is shown to be wrong.
    fn divergence(&self) -> Option<Frame> {
        let own = self.shelf.latest();
        let uncertified = own.filter(|own| {
            // A vote that a ruling or a bad link is holding up may be on this peer's side.
            let awaited = self.racing() - self.checkpoints.voters_at(own.frame);
            let late = i32::from(self.config.checkpoint_interval) * 3 / 4;
            self.checkpoints.certificate(own.frame).is_none()
                && self.clock.frame() - own.frame
                    > if awaited.is_empty() { CERTIFIED_BY } else { late }
        });
        if let Some(own) =
            uncertified.filter(|own| self.checkpoints.outvoted(own, self.log.lineup()))
        {
            return Some(own.frame);
        }
        let certified = &self.checkpoints.newest()?.body;
        let reached = self.follower.settled() >= certified.frame || self.follower.is_over();
        // After a long freeze, a peer can be several checkpoints on before the first is certified.
        let forgotten = self.checkpoints.is_due(certified.frame)
            && self.follower.settled() >= certified.frame
            && self.shelf.at(certified.frame).is_none();
        if !reached
            || forgotten
            || certified.frame <= self.recovery.loaded
            || self.shelf.matching(certified).is_some()
        {
            return None;
        }
        // Other inputs mean that someone equivocated. The proof has until the next checkpoint to turn up.
        let other_inputs = self
            .shelf
            .at(certified.frame)
            .is_some_and(|own| own.checkpoint.inputs != certified.inputs);
        let first_time =
            self.shelf.trusted().checkpoint.frame >= self.checkpoints.horizon().max(Frame(1)) - 2;
        (!(other_inputs && first_time)).then_some(certified.frame)
    }

    /// The snapshot to load, once it is here and known not to be a stale one.
    fn obtain(&mut self, why: LoadReason) -> Option<(Arc<Snapshot>, Certified)> {
        let (now, lineup) = (self.now.session, self.log.lineup());
        let newest = self.checkpoints.newest();
        let trusted = self.shelf.trusted();
        if why == LoadReason::Repair {
            let behind = newest.is_none_or(|newest| newest.body.frame < self.recovery.repaired);
            let pressed = self.clock.frame() - self.recovery.repaired
                > i32::from(self.config.checkpoint_interval) * 2 / 3;
            let replayable = self.can_replay_from(trusted.checkpoint.frame);
            if let Some(certified) = self
                .proof_of(trusted)
                .filter(|_| replayable && (behind || pressed || is_slow(&trusted.checkpoint)))
            {
                return Some((trusted.clone(), certified));
            }
        }
        let own = newest.and_then(|newest| {
            Some((self.shelf.matching(&newest.body)?.clone(), newest.certified()))
        });
        let start = newest
            .is_none()
            .then(|| self.shelf.start())
            .and_then(|start| Some((start.clone(), self.proof_of(start)?)));
        // After a short spike its own snapshot is as new as any, and waiting would prolong the stall.
        let stale_at = newest.map_or(Frame(0), |newest| newest.body.frame)
            + i32::from(self.config.checkpoint_interval) * 3 / 2;
        let current = self.links.seats(|link| {
            link.in_touch(now)
                && link.report().is_some_and(|its| {
                    its.height.saturating_add(1) >= self.log.height()
                        && its.held.of(link.seat) < stale_at
                })
        });
        let up_to_date = own.is_some() && (current & lineup.racing()).len() >= lineup.quorum() - 1;
        let need = self.recovery.need.as_mut()?;
        // Any quorum has an honest peer in it, and so do this many.
        let offers = (lineup.members().len() - lineup.quorum() + 1)
            .min(lineup.members().len().saturating_sub(1));
        let informed = why == LoadReason::Repair
            || up_to_date
            || need.offered_by.len() >= offers
            || need.first_offer.is_some_and(|first| now - first >= OFFER_WAIT);
        if let Some(at_hand) = own.or(start) {
            return informed.then_some(at_hand);
        }
        let (newest, in_touch) = (newest?, self.links.seats(|link| link.in_touch(now)));
        let outdated = |(fetch, _): &(Fetch, _)| {
            fetch.checkpoint.frame < newest.body.frame
                && (!informed
                    || fetch.checkpoint.outline.state_bytes as usize <= PIECE
                    || !fetch.is_worth_finishing(now, in_touch))
        };
        if need.fetch.as_ref().is_none_or(outdated) {
            need.fetch = Some((Fetch::new(newest.body, now), newest.certified()));
            if why == LoadReason::Rejoin {
                // The inputs since can come while the snapshot does.
                self.streams.forget_before(newest.body.frame + 1);
            }
            return None;
        }
        let (fetch, certified) =
            need.fetch.take_if(|(fetch, _)| informed && fetch.is_complete())?;
        Some((Arc::new(fetch.into_snapshot()), certified))
    }

    /// Whether the inputs after a snapshot of `frame` are still kept. The start has the countdown's.
    fn can_replay_from(&self, frame: Frame) -> bool {
        self.streams.needed_from() <= if frame == Frame::START { FIRST_FRAME } else { frame + 1 }
    }

    /// Who signed for a snapshot of this peer's own.
    fn proof_of(&self, snapshot: &Snapshot) -> Option<Certified> {
        let Checkpoint { frame, state, .. } = snapshot.checkpoint;
        if frame != Frame::START {
            let certificate =
                self.checkpoints.certificate(frame).filter(|it| it.body == snapshot.checkpoint);
            return certificate.map(CheckpointCertificate::certified);
        }
        let same = matches!(self.log.ruling(0), Some(crate::protocol::ruling::Ruling::Start { setup, .. }) if *setup == self.setup);
        let signers = self.log.entries().first()?.signers();
        same.then_some(Certified { frame, hash: state, signers })
    }

    /// Goes on from the snapshot, once the simulation has it too.
    pub(super) fn finish_loading(&mut self, success: bool) {
        let Some(Load { snapshot, why, .. }) = self.follower.handle_loaded(success) else { return };
        let frame = snapshot.checkpoint.frame;
        if frame == Frame::START {
            self.history = self.history_at_start();
        } else if self.history.load(snapshot.history()).is_none() {
            return;
        }
        if frame > Frame::START && self.history.frame() == frame {
            self.streams.skip_to(frame + 1);
        }
        if frame > self.voted {
            self.come_to(&snapshot.checkpoint);
        }
        self.recovery.stale_by = self.checkpoints.newest().map_or(0, |it| it.body.frame - frame);
        if why == LoadReason::Repair && self.shelf.matching(&snapshot.checkpoint).is_none() {
            self.keep_divergent(frame);
        }
        self.shelf.restart_from(snapshot);
        (self.recovery.need, self.recovery.loaded) = (None, frame);
        self.standstill.handle_load();
        self.attend();
    }
}
