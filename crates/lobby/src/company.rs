//! The party of the people whom the host has let in: their links, their chat and their round trips.
//!
//! It runs only while it is ticked, so it costs a race nothing. To the party a race is a pause of every member.

use std::collections::VecDeque;
use std::time::Duration;

use skidline_kart::BUILD;
use skidline_party::{
    Contact, Core, Error, Event, Member, Network, Options, OverWebRtc, Place, To,
};
use skidline_sync::{Config, PublicKey, SecretKey, Time};
use skidline_webrtc::{Endpoint, random};

use crate::card::label;
use crate::{Player, Secret};

/// In characters, which the window has room for.
pub const LONGEST_LINE: usize = 80;
/// One member's lines that count, within so long. A reader allows twice as many, since they may come together.
const CHATTER: (usize, Duration) = (5, Duration::from_secs(5));
/// Lines that wait to be shown.
const MOST_UNREAD: usize = 100;
/// Batches that one tick reads from a network.
const MOST_BATCHES: usize = 16;

/// How one member reaches the others.
#[derive(Default)]
pub struct Networks {
    /// To those who have the ticket too.
    pub by_ticket: Option<Box<dyn Network>>,
    /// Between the host and those who have the link. The party passes on what the two kinds of guest say to each other.
    pub by_link: Option<Box<dyn Network>>,
}

impl Networks {
    /// The room's name is in every roster, so a link is given only to one whom the host has let in.
    pub fn over(endpoint: &Endpoint) -> Box<dyn Network> {
        let network = OverWebRtc::new(endpoint);
        endpoint.admit_strangers(0);
        Box::new(network)
    }

    fn each(&mut self) -> impl Iterator<Item = &mut Box<dyn Network>> {
        self.by_ticket.iter_mut().chain(&mut self.by_link)
    }
}

pub struct Company {
    core: Core,
    me: PublicKey,
    /// The room's, which need not stay the party's.
    host: PublicKey,
    networks: Networks,
    now: Time,
    /// What it tells the others: the least input delay that it asks for, and for a host whether its lobby is open.
    choice: (u8, bool),
    unread: VecDeque<String>,
    /// Who has lately said a line, and when.
    speakers: VecDeque<(Place, Time)>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Unsaid {
    #[error("That was not sent: you have no link to anyone yet.")]
    Alone,
    #[error("That was not sent: wait a moment.")]
    TooFast,
}

impl Company {
    pub fn new(
        key: &SecretKey,
        name: &str,
        (secret, host): (&Secret, Contact),
        networks: Networks,
        now: Time,
    ) -> Result<Company, Error> {
        let options = Options { name: label(name), build: BUILD.into(), ..Options::default() };
        let (me, host, invitation) = (key.public(), host.key, secret.invitation(host));
        let begin = if me == host { Core::host } else { Core::join };
        let mut core = begin(key.clone(), invitation, options, random().0, now)?;
        core.set_address(networks.by_ticket.as_ref().map(|it| it.address()).unwrap_or_default())?;
        // Only then does it tell its round trips.
        core.set_ready(true);
        let (unread, speakers) = Default::default();
        Ok(Company { core, me, host, networks, now, choice: (0, false), unread, speakers })
    }

    /// Asks that no race of this player's be fitted with a shorter input delay.
    pub fn ask_for_delay(&mut self, frames: u8) {
        self.choose((frames, self.choice.1));
    }

    pub(crate) fn tell_if_open(&mut self, is_open: bool) {
        self.choose((self.choice.0, is_open));
    }

    fn choose(&mut self, choice: (u8, bool)) {
        self.choice = choice;
        self.core.choose(&[choice.0, choice.1.into()]).expect("two bytes are short enough");
    }

    /// Whether the host says that it gathers for a race. To ask its room would take a seat there.
    pub fn is_lobby_open(&self) -> bool {
        self.core.members().iter().any(|it| it.key == self.host && it.choice.get(1) == Some(&1))
    }

    /// Call it some times a second between races. The host gives the `people` whom it has let in.
    pub fn tick(&mut self, now: Time, people: &[Player]) {
        let Company { core, networks, .. } = self;
        for network in networks.each() {
            let mut deliver = |bytes: &[u8], at| _ = core.receive(at, bytes);
            (0..MOST_BATCHES).all(|_| network.receive(&mut deliver).is_ok_and(|more| more));
        }
        let contact =
            |it: &Player| Contact { key: it.key, address: it.address.clone().unwrap_or_default() };
        let mut contacts =
            Vec::from_iter(people.iter().filter(|it| it.key != self.me).map(contact));
        contacts.extend(
            core.contacts().into_iter().filter(|it| people.iter().all(|its| its.key != it.key)),
        );
        let has_ticket = networks.by_ticket.is_some();
        let (by_ticket, by_link): (Vec<_>, Vec<_>) = contacts
            .into_iter()
            .partition(|it| !it.address.is_empty() && (has_ticket || it.key != self.host));
        networks.by_ticket.iter_mut().for_each(|it| it.keep(&by_ticket));
        networks.by_link.iter_mut().for_each(|it| it.keep(&by_link));
        self.now = now;
        self.transmit();
        while let Some(event) = self.core.poll() {
            match event {
                Event::Message { from, bytes } if self.may_speak(from, 2 * CHATTER.0) => {
                    self.show(from, &String::from_utf8_lossy(&bytes));
                }
                // Only the room calls races.
                Event::Load(_) => {
                    self.core.end_race();
                    self.core.set_ready(true);
                }
                _ => {}
            }
        }
    }

    /// Call it as a race begins. That takes over the links by WebRTC, and has connections of its own over iroh.
    pub fn rest(&mut self) {
        self.networks.each().for_each(|it| it.hang_up());
    }

    /// For a race whose seats are on the machines of these people, once they have all timed one another.
    pub fn input_delay(&self, machines: &[PublicKey]) -> Option<u8> {
        let (usual, members) = (Config::default(), self.core.members());
        let fitted = usual.input_delay_for(&self.core.round_trips(machines)?);
        let asked = members
            .iter()
            .filter(|it| machines.contains(&it.key))
            .filter_map(|it| it.choice.first());
        Some(asked.fold(fitted, |most, &it| most.max(it)).min(usual.input_delay))
    }

    /// As [`Core::has_seen_spikes`].
    pub fn has_seen_spikes(&self) -> bool {
        self.core.has_seen_spikes()
    }

    /// The names of those who would hear this player, and the round trip to each.
    pub fn listeners(&self) -> Vec<(String, Duration)> {
        let members = self.core.members();
        members.iter().filter_map(|it| Some((name_among(it, &members), it.round_trip?))).collect()
    }

    pub fn say(&mut self, text: &str) -> Result<(), Unsaid> {
        let place =
            self.core.place().filter(|_| self.core.members().len() > 1).ok_or(Unsaid::Alone)?;
        let text = plain(text);
        if !self.may_speak(place, CHATTER.0) || self.core.send(To::All, text.as_bytes()).is_err() {
            return Err(Unsaid::TooFast);
        }
        self.show(place, &text);
        Ok(())
    }

    /// The next line of the chat, this player's own too, with who said it. It is safe for a terminal.
    pub fn poll_line(&mut self) -> Option<String> {
        self.unread.pop_front()
    }

    fn transmit(&mut self) {
        // A network loses what is for a key that it has no way to.
        self.core.tick(self.now, |to, datagram| {
            self.networks.each().for_each(|it| it.send(to, datagram))
        });
        self.networks.each().for_each(|it| it.flush());
    }

    fn may_speak(&mut self, place: Place, most: usize) -> bool {
        self.speakers.retain(|it| self.now - it.1 < CHATTER.1);
        let may = self.speakers.iter().filter(|it| it.0 == place).count() < most;
        self.speakers.extend(may.then_some((place, self.now)));
        may
    }

    fn show(&mut self, from: Place, text: &str) {
        let (members, text) = (self.core.members(), plain(text));
        let name = members.iter().find(|it| it.place == from).map(|it| name_among(it, &members));
        if !text.is_empty() && self.unread.len() < MOST_UNREAD {
            self.unread
                .push_back(format!("<{}> {text}", name.as_deref().unwrap_or("one who has left")));
        }
    }
}

impl Drop for Company {
    fn drop(&mut self) {
        self.core.leave();
        self.transmit();
    }
}

/// People whose names are the same are told apart by their places.
fn name_among(member: &Member, all: &[Member]) -> String {
    let name = label(&member.name);
    let is_taken = all.iter().any(|it| it.key != member.key && label(&it.name) == name);
    if is_taken { format!("{name} ({})", member.place) } else { name }
}

/// With nothing that moves a terminal's cursor, ends the line or turns it round.
fn plain(text: &str) -> String {
    let is_plain = |it: &char| {
        !it.is_control() && !matches!(it, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
    };
    text.trim().chars().filter(is_plain).take(LONGEST_LINE).collect()
}

#[cfg(test)]
mod tests;
