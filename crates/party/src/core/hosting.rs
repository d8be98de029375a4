//! Who hosts, and the table that the host keeps. No race's safety rests on this: two hosts only make two races.

use std::time::Duration;

use skidline_sync::PublicKey;

use super::post::SILENCE;
use super::{Core, Place};
use crate::Contact;
use crate::status::{Stage, Step};

/// How long one who may found the party first listens for it.
const LISTENING: Duration = Duration::from_secs(2);
/// How long a member that went without a word keeps its place, unless that is needed.
const KEPT: Duration = Duration::from_secs(10 * 60);

impl Core {
    pub(super) fn find_the_host(&mut self) {
        let (me, before) = (self.me, self.own.host);
        self.own.host = match before {
            None => self.first_host(),
            Some(host) if host == me => Some(self.strongest_host()),
            Some(host) => match self.status(&host) {
                // It may have handed over, or may only be the member who let this one in.
                Some(its) => its.host.filter(|it| self.status(it).is_some()).or(before),
                // It has restarted, and has yet to say anything.
                None if self.is_speechless(&host) => before,
                None => self.own.table.keys().find(|it| self.status(it).is_some()),
            },
        };
        if self.own.host != before || self.place().is_some() {
            self.knocked = self.now;
        }
        let source = match self.own.host {
            // A guest's copy may be from before this member came, so only a host's takes its place away.
            Some(host) if host != me => self.status(&host).filter(|its| {
                let unseats = self.place().is_some() && its.table.place_of(&me).is_none();
                its.host.is_some_and(|it| it == host || !unseats)
            }),
            // A host that has restarted gets its table back from a member.
            _ if before.is_none() => self.others().map(|it| it.1).find(|it| it.host == Some(me)),
            _ => None,
        };
        if let Some(mut table) = source.map(|it| it.table.clone()) {
            // It may have founded the party anew before it heard from anybody.
            table.settings = table.settings.or(self.own.table.settings.take());
            if self.own.host == before {
                table.races = table.races.max(self.own.table.races);
            }
            self.own.table = table;
        }
    }

    fn is_speechless(&self, key: &PublicKey) -> bool {
        self.peers.get(key).is_some_and(|it| {
            it.link.is_up() && it.status.version.is_none() && self.now - it.missed_since < SILENCE
        })
    }

    fn first_host(&self) -> Option<PublicKey> {
        let settled = self.others().filter_map(|(key, its)| Some((key, its.host?)));
        match settled.min_by_key(|(key, _)| self.invitation.position(key).unwrap_or(usize::MAX)) {
            Some((_, host)) if host == self.me => Some(host),
            Some((member, _)) => Some(member),
            None => {
                let mut contacts = self.invitation.contacts.iter().map(|it| it.key);
                let first = contacts.find(|it| self.status(it).is_some());
                first.filter(|&it| it == self.me && self.now - self.began >= LISTENING)
            }
        }
    }

    /// Of two hosts that meet, the one with more members stays: so one who was cut off deposes nobody.
    fn strongest_host(&self) -> PublicKey {
        let members = |host| {
            self.others().filter(|(key, its)| *key != host && its.host == Some(host)).count()
        };
        let rivals = self.others().filter(|(key, its)| its.host == Some(*key)).map(|it| it.0);
        let strength = |&host: &PublicKey| (members(host), host == self.invitation.founder, host);
        rivals.chain([self.me]).max_by_key(strength).unwrap_or(self.me)
    }

    pub(super) fn keep_the_table(&mut self) {
        if !self.is_host() {
            return;
        }
        let mut table = self.own.table.clone();
        let missed =
            |key: &_| self.peers.get(key).map_or(Duration::ZERO, |it| self.now - it.missed_since);
        let has_left =
            |key: &_| self.peers.get(key).is_some_and(|it| it.status.stage == Stage::Left);
        table.rows.retain(|(_, it)| !has_left(&it.key) && missed(&it.key) < KEPT);
        let followers = self.others().filter(|(_, its)| its.host == Some(self.me));
        for (key, its) in [(self.me, &self.own)].into_iter().chain(followers) {
            let seen_at = self.peers.get(&key).and_then(|it| it.seen_at.clone());
            let contact = Contact { key, address: seen_at.unwrap_or(its.profile.address.clone()) };
            if let Some((_, known)) = table.rows.iter_mut().find(|(_, it)| it.key == key) {
                // The last host may have known better than this one where the others see it.
                if key != self.me || known.address.is_empty() {
                    *known = contact;
                }
                continue;
            }
            if table.rows.len() >= self.options.capacity.into() {
                let has_gone =
                    |it: &_| missed(it) > SILENCE && self.starting.seats().all(|seat| seat != *it);
                let Some(gone) = table.keys().filter(has_gone).max_by_key(missed) else { continue };
                table.rows.retain(|(_, it)| it.key != gone);
            }
            let listed = self.invitation.position(&key).filter(|_| self.invitation.is_closed);
            let wish = listed.map(|it| it as Place).or(its.table.place_of(&key));
            let is_free = |place: &Place| table.rows.iter().all(|it| it.0 != *place);
            let Some(place) = wish.into_iter().chain(0..).find(is_free) else { continue };
            table.rows.push((place, contact));
            // It may be a member from before this host restarted.
            if !self.is_founder && table.races == 0 && self.last_start().is_none() {
                table.races = its.counted.keys().copied().fold(its.table.races, u32::max);
                table.settings = table.settings.or(its.table.settings.clone());
            }
        }
        if let (Stage::In { step, .. }, Some(start)) = (self.own.stage, self.last_start())
            && step >= Step::Racing
        {
            table.races = start.call().number;
        }
        self.own.table = table;
    }
}
