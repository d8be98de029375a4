//! Which copy may call a key. Its row in `tickets` names one, and that one has the key in its [`Room`] for the rest of the visit.
//!
//! A copy takes a lease by writing that row, after it has asked the holder to let go. A holder that calls only by the database
//! need not answer, since each of its calls checks the row. One with an `--outage` must answer, or its term must have been ended.

mod claims;
#[cfg(test)]
mod model;
mod room;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use skidline_league_client::Board;
use skidline_sync::PublicKey;
use tokio::time::{Instant, sleep, timeout_at};

use crate::batch::{Batcher, By, HELD_AT_MOST, Lane};
use crate::copies::{Ask, Copies, Peer};
use crate::database::Database;
use crate::metrics::Metrics;
use crate::refusal::Refusal;
use claims::{Claim, Claimed};
pub use claims::{Lease, lock_own};
pub use room::{Entered, Known, Parting, Pin, Room};

/// Between two tries for a key that is being called, or whose row is locked.
const PAUSE: Duration = Duration::from_millis(30);

pub struct Leases {
    pub room: Arc<Room>,
    pub copies: Arc<Copies>,
    claims: Batcher<Claim, Claimed>,
}

/// A lease that has just been taken. Nothing else is done with its key while this has its pin.
pub struct Taken {
    pub pin: Pin,
    pub lease: Box<Lease>,
    /// From whichever room had the key.
    pub parting: Parting,
}

impl Leases {
    pub fn new(copies: &Arc<Copies>, database: &Database, metrics: &Metrics) -> Leases {
        let lane = Lane { name: "entries", pace_ms: 15, most: 1000 };
        let claims = Batcher::wide(2, lane, database, metrics, claims::take);
        Leases { room: Arc::default(), copies: copies.clone(), claims }
    }

    /// Takes the lease of `key` anew, with how it stands on `board`, unless that can't be done by the `end`.
    ///
    /// `left_at` is when its player signed a request to leave the queue, or else 0.
    pub async fn take(
        &self,
        by: By,
        (key, board, left_at): (PublicKey, Board, i64),
        end: Instant,
    ) -> Result<Option<Taken>, Refusal> {
        let (pin, mut parting) = loop {
            match self.room.pin(key) {
                Some(pinned) => break pinned,
                None if Instant::now() >= end => return Ok(None),
                None => sleep(PAUSE).await,
            }
        };
        let mut claim = Claim { key, board, left_at, term: pin.term, released: None };
        loop {
            match self.claims.ask_by(by, claim.clone()).await? {
                Claimed::Taken(lease) => return Ok(Some(Taken { pin, lease, parting })),
                Claimed::Busy if Instant::now() >= end => return Ok(None),
                Claimed::Busy => sleep(PAUSE).await,
                Claimed::Held { .. } if Instant::now() >= end && claim.released.is_some() => {
                    return Ok(None);
                }
                Claimed::Held { term, turn, must_agree } => {
                    let answer = match self.copies.find(|it| it.term == term) {
                        Some(peer) => {
                            self.copies.ask(&peer, &Ask::Release { term, key }).await.ok()
                        }
                        None => None,
                    };
                    match answer {
                        Some(Some(its)) => {
                            (parting, claim.released) = (parting.or(its), Some(turn))
                        }
                        None if !must_agree => claim.released = Some(turn),
                        _ if Instant::now() >= end => return Ok(None),
                        Some(None) => sleep(PAUSE).await,
                        None => {
                            sleep(PAUSE).await;
                            let mut peers = self.copies.peers();
                            let is_lost = |it: &Peer| it.term == term && !it.is_there;
                            let news = peers.wait_for(|it| !it.iter().any(is_lost));
                            let _or_it_gives_up = timeout_at(end, news).await.is_ok();
                        }
                    }
                }
            }
        }
    }

    /// Takes the leases of `keys`, so that no copy can call one of them by what it knew before. A bar is saved only under these.
    pub async fn pin(&self, keys: BTreeSet<PublicKey>) -> Result<Option<Vec<Pin>>, Refusal> {
        let (mut pins, end) = (Vec::new(), Instant::now() + HELD_AT_MOST);
        // In order, or two filings could wait for each other.
        for key in keys {
            let taken = self.take(By::League, (key, Board::default(), 0), end).await?;
            let Some(Taken { pin, .. }) = taken else { return Ok(None) };
            pins.push(pin);
        }
        Ok(Some(pins))
    }
}
