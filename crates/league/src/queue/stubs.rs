//! Each key's row in `tickets`, which settles what copies would otherwise disagree on: whether it waits, has left, or has been called.
//!
//! No batch waits for a row that another copy holds. It answers the rest, and that player tries again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;
use skidline_league_client::{Board, unix_ms};
use skidline_sync::{Life, PublicKey, Seat};

use super::CALL_KEPT_MS;
use crate::database::{Database, Pooled, Table, Transaction, list, overwrite};
use crate::http::NONCES_KEPT_MS;
use crate::rating::Form;
use crate::tables::{Bar, CalledLife, Face, Player, Race, SignedCall, Stub, Ticket, joined};

/// A result ends the hold of its race.
const ROWS: &str = "SELECT key, life, race, seat, signed_at, expires, since,
    CASE WHEN held_until > $2 AND (SELECT result FROM races WHERE id = race) IS NULL THEN held_until ELSE 0 END AS held_until
    FROM tickets WHERE key IN KEYS($1)";

impl Stub {
    /// That of a key which is out of the queue, since a request that it signed at `signed_at`.
    fn out(key: PublicKey, signed_at: i64, now: i64) -> Stub {
        let (race, expires) = (Some(String::new()), now + NONCES_KEPT_MS);
        Stub { key, race, signed_at, expires, ..Stub::default() }
    }

    fn is_waiting(&self, life: Life) -> bool {
        self.race.is_none() && self.life == life
    }

    /// The race that `life` has been called to.
    fn race_of(&self, life: Life) -> Option<&String> {
        self.race.as_ref().filter(|it| !it.is_empty() && self.life == life)
    }

    /// Whether `ticket` may have this row. A life is called once, and a new one waits while that race may be running.
    /// A paused copy may hold an old request, so only a later one takes the place of another.
    fn admits(&self, ticket: &Ticket, now: i64) -> bool {
        let clock_was_set_back = self.signed_at > now + NONCES_KEPT_MS;
        let is_free = self.race.as_ref().is_none_or(String::is_empty)
            || self.life != ticket.life && self.held_until <= now;
        self.is_waiting(ticket.life)
            || is_free && (self.signed_at < ticket.signed_at || clock_was_set_back)
    }

    /// The row of a ticket that has been posted knows best when that lapses.
    pub fn lets_call(&self, ticket: &Ticket, now: i64) -> bool {
        let expires = if self.is_waiting(ticket.life) { self.expires } else { ticket.expires };
        self.admits(ticket, now) && expires > now
    }
}

fn by_key(stubs: Vec<Stub>) -> BTreeMap<PublicKey, Stub> {
    stubs.into_iter().map(|it| (it.key, it)).collect()
}

/// The rows of these `keys` that no other transaction holds.
async fn lock(transaction: &mut Transaction, keys: Value) -> Result<BTreeMap<PublicKey, Stub>> {
    let sql = format!("{ROWS} FOR UPDATE SKIP LOCKED");
    transaction.select(&sql, [keys, unix_ms().into()]).await.map(by_key)
}

/// The same, without those of barred keys.
pub async fn lock_to_call(
    transaction: &mut Transaction,
    keys: Value,
) -> Result<BTreeMap<PublicKey, Stub>> {
    let mut stubs = lock(transaction, keys.clone()).await?;
    for bar in transaction.select::<Bar>(Bar::AFTER, [keys, unix_ms().into()]).await? {
        stubs.remove(&bar.key);
    }
    Ok(stubs)
}

/// Nothing else is left of the tickets that had these rows, and so no address.
pub async fn replace(transaction: &mut Transaction, stubs: &[Stub]) -> Result<()> {
    let columns = BTreeSet::from_iter([Stub::REST, Ticket::REST].concat());
    transaction.insert::<_, Value>(stubs, &overwrite(columns.into_iter())).await.map(drop)
}

/// Only a row can be locked, so a key that has none gets one. That is in no transaction, or others would wait to insert it.
async fn read(
    connection: &mut Pooled,
    keys: BTreeSet<PublicKey>,
) -> Result<BTreeMap<PublicKey, Stub>> {
    let now = unix_ms();
    let stubs = by_key(connection.select(ROWS, [list(&keys), now.into()]).await?);
    let new = keys.into_iter().filter(|it| !stubs.contains_key(it)).map(|it| Stub::out(it, 0, now));
    connection.insert::<_, Value>(&Vec::from_iter(new), "NOTHING").await?;
    Ok(stubs)
}

/// A transaction, with the rows of `keys` that it has locked.
async fn begin(
    database: &Database,
    keys: BTreeSet<PublicKey>,
) -> Result<(Transaction, BTreeMap<PublicKey, Stub>)> {
    let all = list(&keys);
    read(&mut database.connect().await?, keys).await?;
    let mut transaction = database.begin().await?;
    let stubs = lock(&mut transaction, all).await?;
    Ok((transaction, stubs))
}

pub enum Entered {
    /// With its rating, and its place in the queue.
    Waiting {
        ticket: Box<Ticket>,
        /// Its key is waiting in the table, by this life or another.
        is_posted: bool,
    },
    /// Its life has just been called.
    Called(Seat, SignedCall),
    /// Its life was called too long ago.
    Missed,
    /// Its key has been called by another life, or has made a later request.
    Held,
    BarredUntil(i64),
}

/// Finds how the player of each ticket stands, on the board that comes with it.
pub async fn enter(database: Database, tickets: Vec<(Ticket, Board)>) -> Result<Vec<Entered>> {
    #[derive(Deserialize)]
    struct Known {
        key: PublicKey,
        rating: f64,
        #[serde(with = "joined")]
        met: Vec<Face>,
    }
    let keys = BTreeSet::from_iter(tickets.iter().map(|it| it.0.key));
    let (mut connection, now) = (database.connect().await?, unix_ms());
    // In this order, so that a life which is called meanwhile is not taken for one of the past.
    let lives = [list(tickets.iter().map(|it| CalledLife::id(&it.0)))];
    let lives: Vec<CalledLife> =
        connection.select("SELECT * FROM lives WHERE id IN LIST($1)", lives).await?;
    let lives = BTreeSet::from_iter(lives.into_iter().map(|it| it.id));
    let (all, stubs) = (list(&keys), read(&mut connection, keys).await?);
    let race_of = |ticket: &Ticket| stubs.get(&ticket.key)?.race_of(ticket.life);
    let calls =
        fresh_calls(&mut connection, tickets.iter().filter_map(|it| race_of(&it.0)), now).await?;
    let bars: Vec<Bar> = connection.select(Bar::AFTER, [all, now.into()]).await?;
    let bars = BTreeMap::from_iter(bars.into_iter().map(|it| (it.key, it.barred_until)));
    let mut known = BTreeMap::new();
    for board in BTreeSet::from_iter(tickets.iter().map(|it| &it.1)) {
        let sql = format!("SELECT key, rating, met FROM {}", Player::AMONG);
        let its =
            Player::among(tickets.iter().filter(|it| it.1 == *board).map(|it| it.0.key), board);
        let found = connection.select::<Known>(&sql, its);
        known.extend(found.await?.into_iter().map(|it| ((it.key, board), it)));
    }
    let answer = |(ticket, board): &(Ticket, Board)| {
        let stub = stubs.get(&ticket.key);
        if let Some(&time) = bars.get(&ticket.key) {
            return Entered::BarredUntil(time);
        } else if let Some(call) = race_of(ticket).and_then(|it| calls.get(it))
            && let Some(seat) = stub.and_then(|it| Seat::new(it.seat))
        {
            return Entered::Called(seat, call.clone());
        } else if race_of(ticket).is_some() || lives.contains(&CalledLife::id(ticket)) {
            return Entered::Missed;
        } else if stub.is_some_and(|it| !it.admits(ticket, now)) {
            return Entered::Held;
        }
        let (rating, met) = match known.get(&(ticket.key, board)) {
            Some(it) => (it.rating, it.met.clone()),
            None => (Form::default().rating, Vec::new()),
        };
        let kept = stub.filter(|it| it.is_waiting(ticket.life)).and_then(|it| it.since);
        // If the clock has been set back since, its wait begins anew.
        let kept = kept.filter(|&it| it <= now + NONCES_KEPT_MS);
        let ticket = Ticket { rating, met, since: kept.unwrap_or(ticket.since), ..ticket.clone() };
        let is_posted = stub.is_some_and(|it| it.race.is_none());
        Entered::Waiting { ticket: ticket.into(), is_posted }
    };
    Ok(tickets.iter().map(answer).collect())
}

/// Those that may still be fetched, by race. None is given out on the word of a replaced primary.
async fn fresh_calls<'a>(
    connection: &mut Pooled,
    races: impl Iterator<Item = &'a String>,
    now: i64,
) -> Result<BTreeMap<String, SignedCall>> {
    let lately = Race::id_at(now - CALL_KEPT_MS);
    let races = BTreeSet::from_iter(races.filter(|&it| *it >= lately));
    if races.is_empty() {
        return Ok(BTreeMap::new());
    }
    let calls: Vec<SignedCall> =
        connection.select("SELECT * FROM calls WHERE race IN LIST($1)", [list(races)]).await?;
    connection.vouch().await?;
    Ok(calls.into_iter().map(|it| (it.race.clone(), it)).collect())
}

/// Both go by one lane, so that neither overtakes the other.
#[derive(Clone)]
pub enum Post {
    /// Writes it, if it may have its row, for any copy to match.
    Ticket(Box<Ticket>),
    /// Lets a ticket lapse, unless a later request has renewed it. One that is locked is being asked for again, or called.
    HungUp { key: PublicKey, expires: i64 },
}

impl Post {
    fn key(&self) -> PublicKey {
        match self {
            Post::Ticket(ticket) => ticket.key,
            Post::HungUp { key, .. } => *key,
        }
    }
}

/// Answers none for a row that is held.
pub async fn post(database: Database, posts: Vec<Post>) -> Result<Vec<Option<()>>> {
    let (mut transaction, mut stubs) =
        begin(&database, posts.iter().map(Post::key).collect()).await?;
    let (mut tickets, mut lapsed, now) = (BTreeMap::new(), BTreeSet::new(), unix_ms());
    let take = |post: Post| {
        let stub = stubs.get_mut(&post.key())?;
        match post {
            Post::Ticket(ticket) if stub.admits(&ticket, now) => {
                let Ticket { key, life, expires, .. } = *ticket;
                let signed_at = ticket.signed_at.max(stub.signed_at);
                *stub = Stub { key, life, signed_at, expires, ..Stub::default() };
                lapsed.remove(&key);
                tickets.insert(key, Ticket { signed_at, ..*ticket });
            }
            Post::HungUp { key, expires } if stub.race.is_none() && stub.expires == expires => {
                lapsed.insert(key);
            }
            Post::Ticket(_) | Post::HungUp { .. } => {}
        }
        Some(())
    };
    let answers = posts.into_iter().map(take).collect();
    transaction.put(&Vec::from_iter(tickets.into_values())).await?;
    if !lapsed.is_empty() {
        let sql = "UPDATE tickets SET expires = $2 WHERE key IN KEYS($1)";
        transaction.run(sql, [list(lapsed), now.into()]).await?;
    }
    transaction.commit().await?;
    Ok(answers)
}

/// Each is a key, and when it signed its request. Says whether it is out of the queue and not just called, unless its row is held.
pub async fn leave(
    database: Database,
    requests: Vec<(PublicKey, i64)>,
) -> Result<Vec<Option<bool>>> {
    let (mut transaction, mut stubs) =
        begin(&database, requests.iter().map(|it| it.0).collect()).await?;
    let now = unix_ms();
    let leave = |&(key, signed_at): &(PublicKey, i64)| {
        let stub = stubs.get_mut(&key)?;
        let out = Stub::out(key, signed_at.max(stub.signed_at), now);
        match stub.race {
            None => *stub = out,
            Some(_) => {
                (stub.signed_at, stub.expires) = (out.signed_at, out.expires.max(stub.expires))
            }
        }
        Some(stub.race <= Some(Race::id_at(now - CALL_KEPT_MS)))
    };
    let answers = requests.iter().map(leave).collect();
    replace(&mut transaction, &Vec::from_iter(stubs.into_values())).await?;
    transaction.commit().await?;
    Ok(answers)
}

/// The row of each key, if this life waits there or has been called.
pub async fn look(database: Database, lives: Vec<(PublicKey, Life)>) -> Result<Vec<Option<Stub>>> {
    let mut connection = database.connect().await?;
    let sql = "SELECT key, life, race, seat, signed_at, held_until, expires, since FROM tickets
        WHERE key IN KEYS($1) AND COALESCE(race <> '', true)";
    let stubs = by_key(connection.select(sql, [list(lives.iter().map(|it| it.0))]).await?);
    let its =
        |(key, life): &(PublicKey, Life)| stubs.get(key).filter(|it| it.life == *life).cloned();
    Ok(lives.iter().map(its).collect())
}
