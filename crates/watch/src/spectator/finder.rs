//! The finder: which feed to ask next.
//!
//! A full feed names those whom it feeds, so spectators make trees. A search goes down from one of
//! the link's feeds, and so never comes to the seeker's own branch, which is cut off.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_protocol::wire::encode;
use skidline_sync::{Bytes, Time};

use crate::Address;
use crate::wire::{LONGEST_LIST, Visit, prefix};

/// The most feeds that are asked below one root. A liar could refer a spectator on for ever.
const MOST_BELOW: usize = 16;
/// The longest that others are asked before a feed of the link is again. A liar could answer slowly too.
const LONGEST_DETOUR: Duration = Duration::from_secs(10);
/// The most liars that are remembered.
const MOST_SHUNNED: usize = 256;
/// The least time between the beginnings of two rounds of the roots.
const ROUND: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct Finder {
    /// The link's feeds. The one that was asked last is at the back.
    roots: VecDeque<Address>,
    /// When that was.
    rooted: Time,
    /// Spectators that it has been told of lately, for when all the roots have gone.
    known: VecDeque<Address>,
    /// Those of both that are still to be asked in this round, and when the next may begin.
    round: VecDeque<Address>,
    next_round: Time,
    /// Below the present root: whom to ask, the next one last, and whom it has asked.
    leads: Vec<Address>,
    asked: Vec<Address>,
    /// The feed that it has just left, which is passed over the next time that it is referred to it.
    left: Option<Address>,
    shunned: VecDeque<Address>,
    secret: [u8; 32],
    visits: u64,
}

impl Finder {
    pub fn new(mut roots: Vec<Address>, secret: [u8; 32]) -> Finder {
        let secret = blake3::derive_key("skidline/1 visits", &secret);
        shuffle(&mut roots, &secret, 0);
        let (known, round, next_round, leads, asked, left, shunned, visits) = Default::default();
        let (roots, rooted) = (roots.into(), Time(0));
        Finder {
            roots,
            rooted,
            known,
            round,
            next_round,
            leads,
            asked,
            left,
            shunned,
            secret,
            visits,
        }
    }

    pub fn poll(
        &mut self,
        reaches: impl Fn(Address) -> bool,
        now: Time,
    ) -> Option<(Address, Visit)> {
        loop {
            if now - self.rooted > LONGEST_DETOUR {
                self.leads.clear();
                let root = self.roots.front().filter(|&it| self.round.front() != Some(it));
                root.into_iter().for_each(|&root| self.round.push_front(root));
            }
            let feed = match self.leads.pop().filter(|_| self.asked.len() <= MOST_BELOW) {
                Some(lead) => lead,
                None => self.next_root(now)?,
            };
            let is_left = self.left.take_if(|it| *it == feed && !self.asked.is_empty()).is_some();
            if reaches(feed)
                && !is_left
                && !self.shunned.contains(&feed)
                && !self.asked.contains(&feed)
            {
                self.asked.push(feed);
                self.visits += 1;
                return Some((feed, draw(&self.secret, self.visits)));
            }
        }
    }

    pub fn is_root(&self, feed: Address) -> bool {
        self.roots.contains(&feed)
    }

    pub fn handle_referral(&mut self, from: Address, mut others: Vec<Address>) {
        others.retain(|&other| from.may_refer_to(other));
        others.truncate(LONGEST_LIST);
        shuffle(&mut others, &self.secret, self.visits);
        self.known.retain(|known| !others.contains(known));
        self.known.extend(others.last());
        self.known.drain(..self.known.len().saturating_sub(LONGEST_LIST));
        self.leads.extend(others);
    }

    /// It has left a feed at which it had a place. The trouble may be anywhere above that, so another root is next.
    pub fn start_over(&mut self, left: Address) {
        self.left = Some(left);
        self.leads.clear();
        self.round.clear();
    }

    pub fn shun(&mut self, feed: Address) {
        self.shunned.push_back(feed);
        self.shunned.drain(..self.shunned.len().saturating_sub(MOST_SHUNNED));
    }

    fn next_root(&mut self, now: Time) -> Option<Address> {
        self.leads.clear();
        if self.round.is_empty() && now >= self.next_round {
            self.round = self.roots.iter().chain(&self.known).copied().collect();
            self.next_round = now + ROUND;
        }
        self.asked.clear();
        let root = self.round.pop_front()?;
        if self.roots.front() == Some(&root) {
            self.roots.rotate_left(1);
            self.rooted = now;
        }
        Some(root)
    }
}

fn draw(secret: &[u8; 32], count: u64) -> Bytes<8> {
    prefix(blake3::keyed_hash(secret, &encode(&count)).as_bytes())
}

fn shuffle(addresses: &mut [Address], secret: &[u8; 32], count: u64) {
    fastrand::Rng::with_seed(u64::from_le_bytes(draw(secret, !count).0)).shuffle(addresses);
}
