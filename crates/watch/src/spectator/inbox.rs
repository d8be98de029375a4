//! One visit to a feed: putting its stream in order, asking for what is lost, and judging its pace.

use std::collections::BTreeMap;
use std::time::Duration;

use skidline_sync::{FRAMES_PER_SECOND, Time};

use crate::Address;
use crate::wire::{Ask, Datagram, Item, LONGEST_LIST, PULSE, Pass, SILENCE, Visit, WINDOW};

/// How long a feed has to answer at all.
const ANSWER: Duration = Duration::from_millis(1500);
/// How far a feed may fall behind before another is tried.
const PATIENCE: Duration = Duration::from_secs(5);
/// What each new frame earns it: as long as a frame lasts.
const CREDIT: Duration = Duration::from_micros(1_000_000_u64.div_ceil(FRAMES_PER_SECOND as u64));
/// What each of the rulings that a stream begins with earns it. That asks about 5 kB a second.
const RULING_CREDIT: Duration = Duration::from_millis(100);
/// The time between two asks while something is lost.
const ASK_AGAIN: Duration = Duration::from_millis(100);
/// The most datagrams that are kept from beyond a gap.
const MOST_EARLY: usize = 256;

#[derive(Debug)]
pub struct Inbox {
    pub feed: Address,
    visit: Visit,
    /// Its `have` is where `stream` ends.
    ask: Ask,
    asked: Option<Time>,
    /// What has come in order, and is no whole item yet.
    stream: Vec<u8>,
    early: BTreeMap<u64, Vec<u8>>,
    /// How much the feed is known to have sent.
    sent: u64,
    /// When data last came.
    heard: Option<Time>,
    deadline: Time,
    /// How many rulings have come, for as long as only the race's heading has.
    opening: Option<u32>,
}

impl Inbox {
    pub fn new(feed: Address, visit: Visit, ask: Ask, now: Time) -> Inbox {
        let (asked, stream, early, sent, heard) = Default::default();
        let deadline = now + ANSWER;
        Inbox { feed, visit, ask, asked, stream, early, sent, heard, deadline, opening: Some(0) }
    }

    pub fn is(&self, feed: Address, visit: Visit) -> bool {
        (self.feed, self.visit) == (feed, visit)
    }

    pub fn has_place(&self) -> bool {
        self.heard.is_some()
    }

    pub fn has_failed(&self, now: Time) -> bool {
        now > self.deadline || self.heard.is_some_and(|heard| now - heard > SILENCE)
    }

    pub fn handle_pass(&mut self, pass: Pass, now: Time) {
        if self.ask.pass == Pass::default() && pass != Pass::default() && !self.has_place() {
            (self.ask.pass, self.asked, self.deadline) =
                (pass, None, now + self.feed.feeds_within());
        }
    }

    pub fn handle_data(&mut self, offset: u64, bytes: Vec<u8>, now: Time) {
        if self.heard.replace(now).is_none() {
            self.deadline = now + PATIENCE;
        }
        let end = offset.saturating_add(bytes.len() as u64);
        if end > self.ask.have + WINDOW {
            return;
        }
        self.sent = self.sent.max(end);
        if bytes.len() > self.early.get(&offset).map_or(0, Vec::len) {
            self.early.insert(offset, bytes);
        }
        while let Some(first) = self.early.first_entry().filter(|it| *it.key() <= self.ask.have) {
            let (offset, bytes) = first.remove_entry();
            let fresh = bytes.get((self.ask.have - offset) as usize..).unwrap_or_default();
            self.stream.extend(fresh);
            self.ask.have += fresh.len() as u64;
        }
        if self.early.len() > MOST_EARLY {
            self.early.pop_last();
        }
    }

    /// The feed has brought so many new frames. One that drips them is left like one that has none.
    pub fn handle_progress(&mut self, frames: u32, now: Time) {
        self.earn(CREDIT * frames, now);
    }

    /// The next item. The inner `None` stands for bytes that are no item.
    pub fn poll_item(&mut self, now: Time) -> Option<Option<Item>> {
        let (item, length) = Item::first_in(&self.stream)?;
        self.stream.drain(..length);
        match &item {
            Some(Item::Roster(_) | Item::Conditions(_)) => {}
            Some(Item::Ruling(entry)) if self.opening == Some(entry.body.height) => {
                self.opening = Some(entry.body.height + 1);
                self.earn(RULING_CREDIT, now);
            }
            _ => self.opening = None,
        }
        Some(item)
    }

    pub fn poll_ask(&mut self, now: Time) -> Option<Datagram> {
        let pause = if self.sent > self.ask.have { ASK_AGAIN } else { PULSE };
        if self.asked.is_some_and(|asked| now - asked < pause) {
            return None;
        }
        self.asked = Some(now);
        let (mut gaps, mut from) = (Vec::new(), self.ask.have);
        let held = self.early.iter().map(|(&offset, bytes)| (offset, bytes.len() as u64));
        for (offset, length) in held.chain([(self.sent, 0)]) {
            gaps.extend((from < offset && gaps.len() < LONGEST_LIST).then_some((from, offset)));
            from = from.max(offset + length);
        }
        Some(Datagram::Ask(self.visit, Ask { gaps, ..self.ask.clone() }))
    }

    pub fn bye(&self) -> Datagram {
        Datagram::Bye(self.visit)
    }

    fn earn(&mut self, credit: Duration, now: Time) {
        self.deadline = (self.deadline + credit).min(now + PATIENCE);
    }
}
