//! Taking a key's row in `tickets`. No batch waits for a row that another copy has locked: that player tries again.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::Deserialize;
use serde_json::Value;
use skidline_league_client::{Board, Signed, unix_ms};
use skidline_sync::PublicKey;

use crate::database::{Database, Pooled, Transaction, list};
use crate::queue::CALL_KEPT_MS;
use crate::rating::Form;
use crate::tables::{Bar, Face, Player, Race, SignedCall, Stub, Term, TermId, joined};

/// How long a row lasts, at least, after its lease is taken.
pub const LEASE_MS: i64 = 1_200_000;

#[derive(Clone)]
pub struct Claim {
    pub key: PublicKey,
    pub board: Board,
    pub left_at: i64,
    pub term: TermId,
    /// The turn of a lease that its holder has given up, or need not.
    pub released: Option<i64>,
}

pub enum Claimed {
    Taken(Box<Lease>),
    /// By a copy whose term is not over.
    Held {
        term: TermId,
        turn: i64,
        must_agree: bool,
    },
    Busy,
}

/// All that a copy needs to call a key.
pub struct Lease {
    pub stub: Stub,
    pub board: Board,
    pub rating: f64,
    pub met: Vec<Face>,
    pub barred_until: i64,
    /// Its last, if that may still be fetched.
    pub call: Option<Signed>,
}

#[derive(Deserialize)]
struct Key {
    key: PublicKey,
}

/// Those of `keys` whose lease `term` has, and whose row no other transaction has locked. They stay so until the commit.
pub async fn lock_own(
    transaction: &mut Transaction,
    keys: Value,
    term: TermId,
) -> Result<BTreeSet<PublicKey>> {
    let sql =
        "SELECT key FROM tickets WHERE key IN KEYS($1) AND holder = $2 FOR UPDATE SKIP LOCKED";
    let own: Vec<Key> = transaction.select(sql, [keys, term.to_string().into()]).await?;
    Ok(own.into_iter().map(|it| it.key).collect())
}

pub async fn take(database: Database, claims: Vec<Claim>) -> Result<Vec<Claimed>> {
    let (mut answers, mut stubs, now) = (BTreeMap::new(), BTreeMap::new(), unix_ms());
    // Of two for one key, the earlier has been given up.
    let latest = BTreeMap::from_iter(claims.iter().map(|it| (it.key, it)));
    let mut connection = database.connect().await?;
    let sql = "SELECT key FROM tickets WHERE key IN KEYS($1)";
    let old: Vec<Key> = connection.select(sql, [list(latest.keys())]).await?;
    let old = BTreeSet::from_iter(old.into_iter().map(|it| it.key));
    // In no transaction, or others would wait to insert the same.
    let new = latest.values().filter(|it| !old.contains(&it.key));
    let new = Vec::from_iter(new.map(|it| it.apply(Stub { key: it.key, ..Stub::default() }, now)));
    let inserted: Vec<Stub> = connection.insert(&new, "NOTHING RETURNING *").await?;
    stubs.extend(inserted.into_iter().map(|it| (it.key, it)));
    let mut calls = BTreeMap::new();
    if !old.is_empty() {
        drop(connection);
        let mut transaction = database.begin().await?;
        let sql = "SELECT * FROM tickets WHERE key IN KEYS($1) FOR UPDATE SKIP LOCKED";
        let locked: Vec<Stub> = transaction.select(sql, [list(&old)]).await?;
        // After the lock. A term's row goes only once its calls are in these rows.
        let terms: Vec<Term> = transaction.select("SELECT * FROM copies WHERE id > ''", []).await?;
        let mut taken = Vec::new();
        for stub in locked {
            let claim = latest[&stub.key];
            let is_free = stub.holder == claim.term || claim.released == Some(stub.turn);
            match terms.iter().find(|it| it.id == stub.holder && !is_free) {
                Some(&Term { id: term, outage_ms, .. }) => {
                    let held = Claimed::Held { term, turn: stub.turn, must_agree: outage_ms > 0 };
                    answers.insert(stub.key, held);
                }
                None => taken.push(claim.apply(stub, now)),
            }
        }
        transaction.put(&taken).await?;
        calls = look_at_races(&mut transaction, &mut taken, now).await?;
        transaction.commit().await?;
        stubs.extend(taken.into_iter().map(|it| (it.key, it)));
        connection = database.connect().await?;
    }
    // Only now, since a bar is saved under the lease.
    for mut lease in leases(&mut connection, stubs, &latest).await? {
        lease.call = calls.get(&lease.stub.race).cloned();
        answers.insert(lease.stub.key, Claimed::Taken(lease.into()));
    }
    let answer = |it: &Claim| match std::ptr::eq(it, latest[&it.key]) {
        true => answers.remove(&it.key).unwrap_or(Claimed::Busy),
        false => Claimed::Busy,
    };
    Ok(claims.iter().map(answer).collect())
}

impl Claim {
    fn apply(&self, stub: Stub, now: i64) -> Stub {
        Stub {
            holder: self.term,
            turn: stub.turn + 1,
            signed_at: stub.signed_at.max(self.left_at),
            expires: stub.expires.max(now + LEASE_MS),
            ..stub
        }
    }
}

/// Ends the hold of each race that has a result, and gives the calls that may still be fetched.
async fn look_at_races(
    transaction: &mut Transaction,
    stubs: &mut [Stub],
    now: i64,
) -> Result<BTreeMap<String, Signed>> {
    #[derive(Deserialize)]
    struct Ended {
        id: String,
    }
    let races =
        BTreeSet::from_iter(stubs.iter().filter(|it| it.held_until > now).map(|it| &it.race));
    if !races.is_empty() {
        let sql = "SELECT id FROM races WHERE id IN LIST($1) AND result IS NOT NULL";
        let ended: Vec<Ended> = transaction.select(sql, [list(races)]).await?;
        let ended = BTreeSet::from_iter(ended.into_iter().map(|it| it.id));
        stubs.iter_mut().filter(|it| ended.contains(&it.race)).for_each(|it| it.held_until = 0);
    }
    let lately = Race::id_at(now - CALL_KEPT_MS);
    let races = BTreeSet::from_iter(stubs.iter().map(|it| &it.race).filter(|&it| *it >= lately));
    if races.is_empty() {
        return Ok(BTreeMap::new());
    }
    let sql = "SELECT * FROM calls WHERE race IN LIST($1)";
    let calls: Vec<SignedCall> = transaction.select(sql, [list(races)]).await?;
    let read = |it: SignedCall| Some((it.race, serde_json::from_str(&it.signed).ok()?));
    Ok(calls.into_iter().filter_map(read).collect())
}

async fn leases(
    connection: &mut Pooled,
    stubs: BTreeMap<PublicKey, Stub>,
    claims: &BTreeMap<PublicKey, &Claim>,
) -> Result<Vec<Lease>> {
    #[derive(Deserialize)]
    struct Rated {
        key: PublicKey,
        rating: f64,
        #[serde(with = "joined")]
        met: Vec<Face>,
    }
    let bars: Vec<Bar> =
        connection.select(Bar::AFTER, [list(stubs.keys()), unix_ms().into()]).await?;
    let bars = BTreeMap::from_iter(bars.into_iter().map(|it| (it.key, it.barred_until)));
    let mut rated = BTreeMap::new();
    for board in BTreeSet::from_iter(stubs.keys().map(|it| &claims[it].board)) {
        let sql = format!("SELECT key, rating, met FROM {}", Player::AMONG);
        let its = Player::among(stubs.keys().filter(|it| claims[it].board == *board), board);
        let found: Vec<Rated> = connection.select(&sql, its).await?;
        rated.extend(found.into_iter().map(|it| (it.key, (it.rating, it.met))));
    }
    let lease = |(key, stub)| {
        let (rating, met) = rated.remove(&key).unwrap_or((Form::default().rating, Vec::new()));
        let (board, barred_until) =
            (claims[&key].board.clone(), bars.get(&key).copied().unwrap_or(0));
        Lease { stub, board, rating, met, barred_until, call: None }
    };
    Ok(stubs.into_iter().map(lease).collect())
}
