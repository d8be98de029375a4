//! The table `copies`. Each copy beats in its own row, pings the others, and ends the term of any that has stopped.

use std::collections::HashMap;
use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::Value;
use skidline_league_client::{CopyName, unix_ms};
use skidline_net::fresh_life;
use skidline_terminal::warn;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::backlog::Heir;
use super::{Ask, Copies, Peer, Pong, Unanswered};
use crate::League;
use crate::database::Pooled;
use crate::queue::LIFE_TRUSTED_MS;
use crate::tables::{Race, Term, TermId};

const BEAT_EVERY: Duration = Duration::from_millis(400);
/// A beat that takes this long shows that the database is away.
const AWAY_AFTER: Duration = Duration::from_secs(1);
/// A term is ended once its beat has stood for this long, if its copy does not answer either, and otherwise after the second.
/// Only the time counts in which this copy could beat.
const DEAD_AFTER: Duration = Duration::from_millis(1200);
const CUT_OFF_AFTER: Duration = Duration::from_secs(5);
/// A beat that was sent no longer ago shows that this copy can call races.
const READY_FOR: Duration = Duration::from_secs(3);
/// For the rates of two clocks, and for a call that is being made.
const SLACK: Duration = Duration::from_secs(2);
/// How long a copy that is stopped tries to save what it owes.
const LEAVING: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Roll {
    address: String,
    /// This copy's row, as it last tried to write it.
    own: Option<Term>,
    /// Its earlier terms, whose rows it deletes once it owes nothing.
    past: Vec<TermId>,
    is_leaving: bool,
    /// When its last good beat was sent, and since when all have been good.
    beat_at: Option<Instant>,
    good_since: Option<Instant>,
    others: HashMap<TermId, Other>,
}

struct Other {
    row: Term,
    /// Since when its beat has stood.
    since: Instant,
    is_there: bool,
    is_ready: bool,
    /// When another process was first found at its address.
    replaced_at: Option<Instant>,
    unanswered: u32,
}

impl Other {
    fn peer(&self) -> Peer {
        let Other { row: Term { id, name, ref address, .. }, is_there, is_ready, .. } = *self;
        Peer { term: id, name, address: address.clone(), is_there, is_ready }
    }

    /// Whether every call that it can have made without the database is long over.
    fn has_run_out(&self) -> bool {
        let [outage, hold] = [self.row.outage_ms, self.row.hold_ms]
            .map(|it| Duration::from_millis(it.try_into().unwrap_or(0)));
        self.since.elapsed() > outage + hold + SLACK
            || self.replaced_at.is_some_and(|it| it.elapsed() > hold + SLACK)
    }
}

impl Roll {
    /// Whether it has the database, or else an heir that answers.
    fn is_ready(&self, heir: Option<Heir>) -> bool {
        let answers =
            |heir: Heir| self.others.values().any(|it| it.row.name == heir.name && it.is_there);
        self.own.is_some()
            && (self.beat_at.is_some_and(|it| it.elapsed() < READY_FOR)
                || heir.is_some_and(answers))
    }

    /// The next by address that answers, and on another machine if there is one.
    fn best_heir(&self) -> CopyName {
        let host = |address: &str| address.rsplit_once(':').map(|it| it.0.to_owned());
        let fit = self.others.values().filter(|it| it.is_there).map(|it| &it.row);
        let best = fit.min_by_key(|it| {
            (host(&it.address) == host(&self.address), it.address < self.address, &it.address)
        });
        best.map(|it| it.name).unwrap_or_default()
    }
}

impl Copies {
    pub fn is_ready(&self) -> bool {
        self.roll().is_ready(self.backlog.heir())
    }

    /// Whether a race that the database lacks may be one that a copy has called and has yet to save.
    pub fn may_owe(&self, race: &str) -> bool {
        let (roll, time) = (self.roll(), Race::time_of(race));
        let mut all = roll.others.values().map(|it| &it.row).chain(&roll.own);
        time.filter(|&it| it < unix_ms() + 1000)
            .is_some_and(|time| all.any(|it| it.outage_ms > 0 && it.saved_until <= time))
    }

    pub fn handle_ping(&self, term: Option<TermId>, saved: u64) -> Pong {
        let is_ready = self.is_ready();
        let roll = self.roll();
        match term.map(|it| roll.others.get(&it)) {
            Some(None) => self.beat_now.notify_one(),
            Some(Some(other)) if other.unanswered == 0 && !other.is_there => {
                self.ping_now.notify_one()
            }
            _ => {}
        }
        let has_ended_yours = term.is_some_and(|it| self.wards.handle_ping(it, saved));
        let busy_pools = self.busy_pools.own(unix_ms());
        Pong { term: roll.own.as_ref().map(|it| it.id), is_ready, has_ended_yours, busy_pools }
    }

    /// Shows the requests how things stand.
    fn publish(&self) {
        let roll = self.roll();
        let own = roll.own.iter().map(|it| Peer {
            term: it.id,
            name: self.name,
            address: roll.address.clone(),
            is_there: true,
            is_ready: roll.is_ready(self.backlog.heir()),
        });
        let mut peers = Vec::from_iter(roll.others.values().map(Other::peer).chain(own));
        peers.sort_by(|a, b| (&a.address, a.term).cmp(&(&b.address, b.term)));
        self.peers.send_if_modified(|it| {
            let is_news = **it != peers;
            *it = peers.into();
            is_news
        });
    }
}

pub async fn keep_in_touch(league: Arc<League>) -> Infallible {
    let copies = &league.copies;
    let beating = async {
        loop {
            let _either_will_do = timeout(BEAT_EVERY, copies.beat_now.notified()).await;
            league.beat().await;
        }
    };
    let pinging = async {
        loop {
            let _either_will_do = timeout(BEAT_EVERY, copies.ping_now.notified()).await;
            league.ping_all().await;
        }
    };
    tokio::select! { never = beating => never, never = pinging => never }
}

impl League {
    /// If it fails, the beats go on trying.
    pub(crate) async fn join_the_copies(&self, mut listening: SocketAddr) {
        if listening.ip().is_unspecified() {
            let towards = async {
                // It sends nothing.
                let socket = UdpSocket::bind((listening.ip(), 0)).await.ok()?;
                socket.connect(self.database.address.as_ref()?).await.ok()?;
                Some(socket.local_addr().ok()?.ip().to_canonical())
            };
            listening.set_ip(towards.await.unwrap_or([127, 0, 0, 1].into()));
        }
        let named = self.settings.teamwork.copy_address.clone();
        self.copies.roll().address = named.unwrap_or(listening.to_string());
        self.beat().await;
        self.ping_all().await;
    }

    /// Gives up every lease, so that no other copy has to wait for them.
    pub(crate) async fn leave_the_copies(&self) {
        let term = {
            let mut roll = self.copies.roll();
            roll.is_leaving = true;
            roll.own.as_ref().map(|it| it.id)
        };
        term.into_iter().for_each(|it| self.resign_from(it));
        self.copies.beat_now.notify_one();
        let until_gone = async {
            while !self.copies.roll().past.is_empty() {
                sleep(Duration::from_millis(10)).await;
            }
        };
        let _its_heir_sees_to_the_rest = timeout(LEAVING, until_gone).await;
    }

    /// Ends `term`, if it is this copy's present one. The next beat begins another.
    pub(crate) fn resign_from(&self, term: TermId) {
        {
            let roll = &mut *self.copies.roll();
            if roll.own.take_if(|it| it.id == term).is_none() {
                return;
            } else if !roll.is_leaving {
                warn!("warning: another copy has taken this one for dead, so it begins anew");
            }
            roll.past.push(term);
            self.copies.backlog.set_heir(None);
            self.leases.room.begin_term(None);
        }
        self.copies.publish();
    }

    async fn beat(&self) {
        let (copies, absence, sent) = (&self.copies, &self.database.absence, Instant::now());
        let beat = async {
            let mut connection = self.database.connect_for_beat().await?;
            self.write_own_row(&mut connection).await?;
            absence.set(false);
            self.read_the_others(&mut connection).await?;
            self.end_terms(&mut connection).await
        };
        let beat = self.metrics.timed("beats", self.database.unless_it_moves(beat));
        let trouble = || {
            copies.roll().good_since = None;
            absence.set(copies.outlasts);
        };
        let too_slow = async {
            sleep(AWAY_AFTER).await;
            trouble();
            std::future::pending().await
        };
        match tokio::select! { done = beat => done, never = too_slow => never } {
            Some(()) => {
                absence.set(false);
                let roll = &mut *copies.roll();
                roll.beat_at = Some(sent);
                roll.good_since.get_or_insert_with(Instant::now);
            }
            None => trouble(),
        }
        copies.publish();
    }

    async fn write_own_row(&self, connection: &mut Pooled) -> Result<()> {
        let (copies, sent) = (&self.copies, Instant::now());
        let Some(own) = self.next_row() else { return self.begin_term(connection).await };
        // One that was given up may come after a later one.
        let sql = "UPDATE copies SET beat = $2, heir = $3, saved_until = $4 WHERE id = $1 AND beat < $2 RETURNING id";
        let [id, heir] = [own.id, own.heir].map(|it| Value::from(it.to_string()));
        let found: Vec<Value> =
            connection.select(sql, [id, own.beat.into(), heir, own.saved_until.into()]).await?;
        if found.is_empty() {
            self.resign_from(own.id);
            return self.begin_term(connection).await;
        }
        let roll = copies.roll();
        if roll.own.as_ref().is_some_and(|it| it.id == own.id) && own.heir != CopyName::default() {
            let until = sent + Duration::from_secs(self.settings.teamwork.outage.into());
            copies.backlog.set_heir(Some(Heir { name: own.heir, term: own.id, until }));
        }
        Ok(())
    }

    fn next_row(&self) -> Option<Term> {
        let (copies, roll) = (&self.copies, &mut *self.copies.roll());
        let (mut own, backlog) = (roll.own.clone()?, &copies.backlog);
        let has_an_heir = roll.others.values().any(|it| it.row.name == own.heir && it.is_there);
        // Not in an outage, in which it could name no other.
        if copies.outlasts && !has_an_heir && roll.good_since.is_some() && backlog.dismiss_heir() {
            own.heir = roll.best_heir();
        }
        own.beat += 1;
        own.saved_until = unix_ms() - (backlog.age() + SLACK).as_millis() as i64;
        Some(roll.own.insert(own).clone())
    }

    async fn begin_term(&self, connection: &mut Pooled) -> Result<()> {
        let (copies, settings, id) = (&self.copies, &self.settings, fresh_life());
        let address = match &mut *copies.roll() {
            Roll { is_leaving: true, .. } => return Ok(()),
            // In case that is saved, and this copy never hears of it.
            Roll { address, past, .. } => {
                past.push(id);
                address.clone()
            }
        };
        let own = Term {
            id,
            name: copies.name,
            address,
            outage_ms: i64::from(settings.teamwork.outage) * 1000,
            hold_ms: Race::end(0, settings.longest_race()).max(LIFE_TRUSTED_MS),
            saved_until: unix_ms(),
            ..Term::default()
        };
        connection.add(std::slice::from_ref(&own)).await?;
        let roll = &mut *copies.roll();
        if !roll.is_leaving {
            roll.past.retain(|it| *it != id);
            roll.own = Some(own);
            self.leases.room.begin_term(Some(id));
        }
        Ok(())
    }

    async fn read_the_others(&self, connection: &mut Pooled) -> Result<()> {
        let (copies, wards) = (&self.copies, self.copies.wards.at_work());
        let rows: Vec<Term> = connection.select("SELECT * FROM copies WHERE id > ''", []).await?;
        // Its term has run out while this copy was cut off too.
        for gone in wards.into_iter().filter(|&it| rows.iter().all(|row| row.id != it)) {
            copies.wards.end(gone, &copies.backlog);
        }
        let (roll, since) = (&mut *copies.roll(), Instant::now());
        let mut known = std::mem::take(&mut roll.others);
        for row in rows.into_iter().filter(|it| it.name != copies.name) {
            let other = match known.remove(&row.id) {
                Some(other) if other.row.beat == row.beat => other,
                Some(other) => Other { row, since, replaced_at: None, ..other },
                None => {
                    copies.ping_now.notify_one();
                    let (is_there, is_ready, replaced_at, unanswered) = Default::default();
                    Other { row, since, is_there, is_ready, replaced_at, unanswered }
                }
            };
            roll.others.insert(other.row.id, other);
        }
        Ok(())
    }

    /// Deletes the row of each term that is over, which frees its leases. The database must first have all of its calls that matter.
    async fn end_terms(&self, connection: &mut Pooled) -> Result<()> {
        let copies = &self.copies;
        let (over, past) = {
            let roll = copies.roll();
            let is_over = |it: &&Other| {
                let stood =
                    roll.good_since.map_or(Duration::ZERO, |good| good.max(it.since).elapsed());
                stood > if it.is_there { CUT_OFF_AFTER } else { DEAD_AFTER }
                    && (it.row.heir == CopyName::default()
                        || it.row.heir == copies.name
                            && copies.wards.end(it.row.id, &copies.backlog)
                        || it.has_run_out())
            };
            let over = roll.others.values().filter(is_over).map(|it| (it.row.id, it.row.beat));
            let past = roll.past.iter().filter(|_| copies.backlog.races() == 0);
            (Vec::from_iter(over), Vec::from_iter(past.copied()))
        };
        // If it has beaten since, it may have another heir.
        for (id, beat) in over {
            let sql = "DELETE FROM copies WHERE id = $1 AND beat = $2";
            connection.run(sql, [id.to_string().into(), beat.into()]).await?;
            copies.beat_now.notify_one();
        }
        for id in past {
            connection.run("DELETE FROM copies WHERE id = $1", [id.to_string().into()]).await?;
            copies.roll().past.retain(|it| *it != id);
        }
        Ok(())
    }

    async fn ping_all(&self) {
        let copies = &self.copies;
        let (term, peers) = {
            let roll = copies.roll();
            (
                roll.own.as_ref().map(|it| it.id),
                Vec::from_iter(roll.others.values().map(Other::peer)),
            )
        };
        let ping = |peer: Peer| {
            let (copies, saved) = (copies.clone(), copies.backlog.saved());
            async move { (copies.ask::<Pong>(&peer, &Ask::Ping { term, saved }).await, peer.term) }
        };
        let mut pings = JoinSet::from_iter(peers.into_iter().map(ping));
        while let Some(Ok((pong, its_term))) = pings.join_next().await {
            if let Some(term) = term.filter(|_| pong.as_ref().is_ok_and(|it| it.has_ended_yours)) {
                self.resign_from(term);
            }
            pong.iter().for_each(|it| copies.busy_pools.hear(&it.busy_pools, unix_ms()));
            if let Some(other) = copies.roll().others.get_mut(&its_term) {
                other.handle(pong);
            }
            copies.publish();
        }
        copies.publish();
    }
}

impl Other {
    fn handle(&mut self, pong: Result<Pong, Unanswered>) {
        if matches!(pong, Err(Unanswered::Replaced)) {
            self.replaced_at.get_or_insert_with(Instant::now);
        }
        let pong = pong.ok().filter(|it| it.term == Some(self.row.id));
        (self.is_there, self.is_ready) = (pong.is_some(), pong.is_some_and(|it| it.is_ready));
        self.unanswered = if self.is_there { 0 } else { self.unanswered.saturating_add(1) };
        if self.unanswered == 25 && self.since.elapsed() < DEAD_AFTER {
            let address = &self.row.address;
            warn!(
                "warning: the copy at {address} is at work, but out of reach, so its players don't meet this one's: give it a --copy-address"
            );
        }
    }
}
