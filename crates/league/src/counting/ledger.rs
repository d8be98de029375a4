//! The one transaction that changes ratings.
//!
//! It locks each race's row before it looks at the race's papers, so a paper counts once whichever copies it is sent to.
//! A race that gets a new paper is rated anew from all that it has, and by its players as they then were, so nothing depends on their order.
//! A race that can't be rated fails alone: the rest of its batch goes on.

pub mod long;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::DerefMut;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::Value;
use skidline_league_client::{Board, RaceState, paper_id, unix_ms};
use skidline_sync::{Bytes, PublicKey, RaceResult, Seats};
use sqlx::AnyConnection;

use super::book::Book;
use super::copies;
use super::verdict::{Gist, blame, cheaters, judge};
use crate::batch::By;
use crate::database::{Connection, Database, Transaction, json, list, overwrite};
use crate::leases::{Pin, Room, lock_own};
use crate::metrics::Metrics;
use crate::rating::{Change, Fate, Form, Note, rate};
use crate::refusal::Refusal;
use crate::tables::{Handout, Name, Paper, Placing, Placings, Player, Race, Stamp, face, packed};
use crate::uptime::Uptime;

/// Liars who hold a quorum could sign any number. Beyond these, one is kept only if it has news, or is the first further copy that its seat brings.
const MOST_RESULTS: usize = 3;
/// Of one seat, which can sign any number. An honest one writes another only if the race went further.
const MOST_RECORDS: usize = 4;
/// How long the hearing of a race that can't be rated is put off, so that it is not first in line for ever.
const PUT_OFF_MS: i64 = 60_000;
const NO_SHOW_BAR_MS: i64 = 60_000;
const CHEAT_BAR_MS: i64 = 24 * 3_600_000;

pub struct Filing {
    pub race: String,
    pub motion: Motion,
    /// What its motion comes to, if it was [`Filed::Long`].
    pub draft: Option<Box<long::Draft>>,
    /// Of the keys that it was found to bar.
    pub pins: Arc<[Pin]>,
}

#[derive(Clone)]
pub enum Motion {
    /// With the seat that hands it in.
    Take(Arc<Paper>, usize),
    /// Rates the race, if its hearing is over.
    Close(Uptime),
    /// Rates it anew, since an outage has turned out to be in its hearing.
    Review,
}

impl Motion {
    pub fn by(&self) -> By {
        match self {
            Motion::Take(..) => By::Player,
            Motion::Close(_) | Motion::Review => By::League,
        }
    }
}

pub enum Filed {
    /// The race as it then is.
    Done(Box<Race>),
    /// Another copy held the race or one of its players, a player had no row yet, or the batch had no room.
    Busy,
    /// The race's papers take too long to judge in a transaction, so it needs a draft.
    Long,
    /// It would bar these keys, so it needs their pins.
    Bars(BTreeSet<PublicKey>),
    Refused(Refusal),
}

/// The locked players of one board.
type Players = BTreeMap<PublicKey, Player>;

/// A race, and what is to be done with it.
pub struct Case {
    race: Race,
    /// The length of the papers that the database has of it, or a little more.
    kept_bytes: usize,
    /// In seat order.
    keys: Vec<PublicKey>,
    papers: Vec<Paper>,
    /// Those that it was last rated by, if that placed anybody.
    old_papers: Vec<Paper>,
    /// Of the papers that are yet to be saved.
    new_slots: BTreeSet<String>,
    /// What it has done to its players so far.
    placings: Option<Placings>,
    /// Whether a receipt is due that the race's folio may not cover.
    is_to_stamp: bool,
    is_to_rate: bool,
    /// Whether more has come than proofs, which leave the order as it is.
    is_to_judge: bool,
    /// Whether it has been concluded, which gives the next two.
    is_concluded: bool,
    fates: Vec<Fate>,
    /// The seats that were given their call in time, if one never came.
    told: Seats,
    /// Of the result that counts, as in its [`Stamp`].
    signed: (Vec<Seats>, Option<Bytes<16>>),
    /// Why nothing can be done with it.
    fault: Option<anyhow::Error>,
}

/// It waits for no row that another copy holds. Or else a few busy players, who are in every batch, would have all copies
/// count one after another.
pub async fn file(
    database: Database,
    mut filings: Vec<Filing>,
    hearing_ms: i64,
    (book, room): (Book, Arc<Room>),
    metrics: Metrics,
) -> Result<Vec<Filed>> {
    let mut transaction = database.begin().await?;
    let races = Vec::from_iter(filings.iter().map(|it| &it.race[..]));
    let mut cases = open(&mut transaction, &races, " FOR UPDATE SKIP LOCKED").await?;
    let mut answers = long::admit(&mut filings, &mut cases);
    read_pasts(&mut transaction, &mut cases).await?;
    let now = unix_ms();
    for (filing, answer) in filings.iter().zip(&mut answers).filter(|it| it.1.is_none()) {
        if let Some(case) = cases.get_mut(&filing.race).filter(|it| !it.is_concluded) {
            *answer = case.hear(&filing.motion, now, hearing_ms).err().map(Filed::Refused);
        }
    }
    cases.values_mut().for_each(|it| it.conclude(now));
    let (mut boards, missing) = lock_players(&mut transaction, &cases).await?;
    cases.retain(|_, it| {
        !it.is_to_rate || it.keys.iter().all(|key| boards[&it.race.board].contains_key(key))
    });
    read_handouts(&mut transaction, &mut cases, &room).await?;
    let unpinned = set_aside_the_unpinned(&mut transaction, &mut cases, &filings).await?;

    // Each player that is rated, with the name that the search has for it.
    let mut old_names = BTreeMap::new();
    let (mut papers, mut placings, mut races) = (Vec::new(), Vec::new(), Vec::new());
    for case in cases.values_mut().filter(|it| it.is_to_save()) {
        if case.is_to_rate {
            let board = &case.race.board;
            let players = boards.entry(board.clone()).or_default();
            for key in &case.keys {
                old_names.entry((board.clone(), *key)).or_insert_with(|| players[key].name.clone());
            }
            match case.rate(players, now) {
                Ok(rated) => placings.push(rated),
                Err(fault) => {
                    case.fault = Some(fault);
                    continue;
                }
            }
        }
        papers.extend(case.papers.drain(..).filter(|it| case.new_slots.contains(&it.slot)));
    }
    let (mut rated, mut names) = (Vec::new(), Vec::new());
    for ((board, key), name) in old_names {
        let player = boards.get_mut(&board).and_then(|it| it.remove(&key));
        names.extend(player.iter().filter(|it| it.name != name).map(Name::of));
        rated.extend(player);
    }
    let writes = transaction.writes().put(&rated)?.insert(&names, "NOTHING")?;
    transaction.write_all(writes.put(&papers)?.put(&placings)?).await?;
    // Last, since this copy's other filings wait from here to the commit.
    let turn = match cases.values().any(Case::is_to_save) {
        true => Some(book.turn(&mut transaction).await?),
        false => transaction.vouch().await.map(|()| None)?,
    };
    for case in cases.values_mut().filter(|it| it.is_to_save()) {
        let (result, (signers, votes)) = (case.race.result, std::mem::take(&mut case.signed));
        case.race.folio = turn.as_ref().map(|it| Stamp { folio: it.folio, result, signers, votes });
        // Its roster stays as it is.
        races.push(Race { roster: String::new(), ..case.race.clone() });
    }
    let changes = overwrite(["state", "result", "since", "due", "lost", "folio"].into_iter());
    transaction.insert::<_, Value>(&races, &changes).await?;
    let failed = Vec::from_iter(cases.iter().filter(|it| it.1.fault.is_some()).map(|it| it.0));
    if !failed.is_empty() {
        let sql =
            "UPDATE races SET due = $2 WHERE id IN LIST($1) AND state = 'reported' AND due <= $3";
        transaction.run(sql, [list(failed), (now + PUT_OFF_MS).into(), now.into()]).await?;
    }
    transaction.commit().await?;
    turn.into_iter().for_each(|it| _ = it.has_committed());

    metrics.filings.inc_by(races.len() as u64);
    room.handle_ratings(&rated);
    for Case { race, keys, is_to_rate, fault, .. } in cases.values() {
        if fault.is_none() && race.result.is_some() {
            room.handle_result(&race.id, keys);
        }
        if let Some(fault) = fault {
            metrics.failed("rating", format_args!("race {}: {fault:#}", race.id));
        } else if *is_to_rate {
            let state = json(&race.state).trim_matches('"').into();
            metrics.rated.get_or_create(&[("state", state)]).inc();
        }
    }
    if !missing.is_empty() {
        enrol(&database, missing).await?;
    }
    let answer = |(filing, answer): (&Filing, _)| match (cases.get(&filing.race), answer) {
        (_, Some(put_off @ (Filed::Busy | Filed::Long))) => put_off,
        (None, _) => unpinned.get(&filing.race).cloned().map_or(Filed::Busy, Filed::Bars),
        (Some(Case { fault: Some(_), .. }), _) => Filed::Refused(Refusal::Unavailable),
        (Some(_), Some(refusal)) => refusal,
        (Some(case), None) => Filed::Done(case.race.clone().into()),
    };
    Ok(filings.iter().zip(answers).map(answer).collect())
}

/// It reads no paper yet.
async fn open(
    connection: &mut Connection<impl DerefMut<Target = AnyConnection>>,
    races: &[&str],
    lock: &str,
) -> Result<BTreeMap<String, Case>> {
    #[derive(Deserialize)]
    struct Kept {
        race: String,
        bytes: usize,
    }
    let sql = format!("SELECT * FROM races WHERE id IN LIST($1) ORDER BY id{lock}");
    let races: Vec<Race> = connection.select(&sql, [list(races)]).await?;
    let mut cases = BTreeMap::from_iter(races.into_iter().map(|it| (it.id.clone(), Case::of(it))));
    if let Some(known) = with_a_past(&cases) {
        // One that is packed may stand for the longest that is.
        let sql = "SELECT race, CAST(SUM(CASE WHEN octet_length(file) > $2 THEN octet_length(file) ELSE $2 END) AS BIGINT) AS bytes
            FROM papers WHERE race IN LIST($1) GROUP BY race";
        for Kept { race, bytes } in connection.select(sql, [known, packed::LONGEST.into()]).await? {
            cases.get_mut(&race).context("a stray row")?.kept_bytes = bytes;
        }
    }
    Ok(cases)
}

async fn read_pasts(
    connection: &mut Connection<impl DerefMut<Target = AnyConnection>>,
    cases: &mut BTreeMap<String, Case>,
) -> Result<()> {
    let Some(known) = with_a_past(cases) else { return Ok(()) };
    let sql = "SELECT * FROM papers WHERE race IN LIST($1)";
    share_out(connection.select(sql, [known.clone()]).await?, cases, |it, row| {
        it.papers.push(row)
    })?;
    let sql = "SELECT * FROM placings WHERE race IN LIST($1)";
    share_out(connection.select(sql, [known]).await?, cases, |it, row| it.placings = Some(row))?;
    let has_placed = |it: &Case| it.placings().iter().any(|it| it.change.place.is_some());
    for case in cases.values_mut().filter(|it| !it.is_concluded && has_placed(it)) {
        case.old_papers.clone_from(&case.papers);
    }
    Ok(())
}

/// A list of those whose papers are yet to be read, if there are any.
fn with_a_past(cases: &BTreeMap<String, Case>) -> Option<Value> {
    let known = cases.values().filter(|it| !it.is_concluded && it.race.state != RaceState::Open);
    let known = Vec::from_iter(known.map(|it| &it.race.id));
    (!known.is_empty()).then(|| list(known))
}

/// Gives each row to its race. One that can't be read is the fault of that race alone.
fn share_out<T: DeserializeOwned>(
    rows: Vec<Value>,
    cases: &mut BTreeMap<String, Case>,
    give: impl Fn(&mut Case, T),
) -> Result<()> {
    for row in rows {
        let case = row["race"].as_str().and_then(|it| cases.get_mut(it)).context("a stray row")?;
        match serde_json::from_value(row) {
            Ok(row) => give(case, row),
            Err(fault) => case.fault = Some(fault.into()),
        }
    }
    Ok(())
}

/// Who was given the call, in the few races that have a no-show. The database may not have been told of all yet.
async fn read_handouts(
    transaction: &mut Transaction,
    cases: &mut BTreeMap<String, Case>,
    room: &Room,
) -> Result<()> {
    let has_a_no_show = |it: &&mut Case| it.fates.iter().any(|it| it.note == Note::NoShow);
    let cases = Vec::from_iter(cases.values_mut().filter(has_a_no_show));
    if !cases.is_empty() {
        let races = [list(cases.iter().map(|it| &it.race.id))];
        let all =
            transaction.select("SELECT * FROM handouts WHERE race IN LIST($1)", races).await?;
        for Case { race, told, .. } in cases {
            let here = room.race(&race.id).map_or(Seats::NONE, |it| it.told);
            *told = here | Handout::seats(&all, &race.id, Handout::TOLD);
        }
    }
    Ok(())
}

/// Takes out each case that would bar a key which some copy might then call, and gives all the keys that it bars.
async fn set_aside_the_unpinned(
    transaction: &mut Transaction,
    cases: &mut BTreeMap<String, Case>,
    filings: &[Filing],
) -> Result<BTreeMap<String, BTreeSet<PublicKey>>> {
    let (mut pinned, mut unpinned) = (BTreeSet::new(), BTreeMap::new());
    for pins in filings.iter().map(|it| &it.pins) {
        if let Some(first) = pins.first() {
            let keys = list(pins.iter().filter(|it| it.term == first.term).map(|it| it.key));
            pinned.extend(lock_own(transaction, keys, first.term).await?);
        }
    }
    cases.retain(|id, case| {
        let seats = (0..case.keys.len()).filter(|&it| case.is_to_rate && case.bar_ms(it) > 0);
        let barred = BTreeSet::from_iter(seats.map(|it| case.keys[it]));
        barred.is_subset(&pinned) || unpinned.insert(id.clone(), barred).is_some()
    });
    Ok(unpinned)
}

/// The players of the races that are to be rated, and those that are held or have no row.
async fn lock_players(
    transaction: &mut Transaction,
    cases: &BTreeMap<String, Case>,
) -> Result<(BTreeMap<Board, Players>, BTreeMap<Board, BTreeSet<PublicKey>>)> {
    let (mut locked, mut wanted) = (BTreeMap::new(), BTreeMap::<_, BTreeSet<_>>::new());
    for case in cases.values().filter(|it| it.is_to_rate) {
        wanted.entry(case.race.board.clone()).or_default().extend(case.keys.iter().copied());
    }
    for (board, keys) in &mut wanted {
        let sql = format!("SELECT * FROM {} FOR UPDATE SKIP LOCKED", Player::AMONG);
        let players: Vec<Player> = transaction.select(&sql, Player::among(&*keys, board)).await?;
        players.iter().for_each(|it| _ = keys.remove(&it.key));
        locked.insert(board.clone(), players.into_iter().map(|it| (it.key, it)).collect());
    }
    wanted.retain(|_, keys| !keys.is_empty());
    Ok((locked, wanted))
}

/// Only a row can be locked, so new players get theirs, and their races count with the next batch.
/// It is in no transaction, or other copies would wait to insert the same.
async fn enrol(database: &Database, boards: BTreeMap<Board, BTreeSet<PublicKey>>) -> Result<()> {
    #[derive(Deserialize)]
    struct Known {
        key: PublicKey,
    }
    let mut connection = database.connect().await?;
    for (board, mut keys) in boards {
        // An insert would wait for a row that is being changed, even to do nothing.
        let sql = format!("SELECT key FROM {}", Player::AMONG);
        for known in connection.select::<Known>(&sql, Player::among(&keys, &board)).await? {
            keys.remove(&known.key);
        }
        let new = Vec::from_iter(keys.into_iter().map(|key| Player::new(board.clone(), key)));
        connection.insert::<_, Value>(&new, "NOTHING").await?;
    }
    Ok(())
}

impl Case {
    fn of(race: Race) -> Case {
        let (keys, fault) = race.keys().map_or_else(|it| (Vec::new(), Some(it)), |it| (it, None));
        let (kept_bytes, papers, old_papers, new_slots, placings, fates, signed) =
            Default::default();
        let (is_to_stamp, is_to_rate, is_to_judge, is_concluded) = Default::default();
        Case {
            race,
            kept_bytes,
            keys,
            papers,
            old_papers,
            new_slots,
            placings,
            is_to_stamp,
            is_to_rate,
            is_to_judge,
            is_concluded,
            fates,
            told: Seats::NONE,
            signed,
            fault,
        }
    }

    fn hear(&mut self, motion: &Motion, now: i64, hearing_ms: i64) -> Result<(), Refusal> {
        match motion {
            _ if self.fault.is_some() => {}
            &Motion::Take(ref paper, by) => {
                let was_counted = self.is_counted(paper);
                self.take(paper, by, now, hearing_ms)?;
                self.is_to_stamp |= !was_counted;
            }
            &Motion::Close(uptime) => self.close(uptime, now),
            Motion::Review => self.review(),
        }
        Ok(())
    }

    fn is_to_save(&self) -> bool {
        self.fault.is_none() && (self.is_to_rate || self.is_to_stamp || !self.new_slots.is_empty())
    }

    /// After the last motion. Nothing later reads a paper's file.
    fn conclude(&mut self, now: i64) {
        if std::mem::replace(&mut self.is_concluded, true) || !self.is_to_save() {
            return;
        }
        if self.is_to_rate {
            self.fault = self.judge(now).err();
        }
        let counted = self.results().find(|it| it.slot.parse().ok() == self.race.result);
        let counted = counted.and_then(|it| RaceResult::from_json(&it.file).ok());
        self.signed =
            counted.map(|it| (copies::signers(&it), Some(copies::votes(&it)))).unwrap_or_default();
    }

    fn judge(&mut self, now: i64) -> Result<()> {
        // Or a paper with no news would have a race of an earlier release rated by the rules of this one.
        // After a loss, the old papers no longer add up to what they were rated as.
        if self.is_to_judge && !self.old_papers.is_empty() && self.race.lost != Race::LOST {
            self.is_to_judge = self.verdict(&self.papers)? != self.verdict(&self.old_papers)?;
        }
        let (state, fates, result) = match self.rated_by().filter(|_| !self.is_to_judge) {
            Some(fates) => (self.race.state, fates, self.race.result),
            None => judge(&self.race, &self.papers, Seats::first(self.keys.len()))?,
        };
        self.fates = fates;
        blame(&mut self.fates, cheaters(&self.papers));
        if self.is_to_judge {
            (self.race.state, self.race.result, self.race.since) = (state, result, now);
        }
        Ok(())
    }

    /// In seat order, or empty if it has never been rated.
    fn placings(&self) -> &[Placing] {
        self.placings.as_ref().map_or(&[], |it| &it.seats)
    }

    fn rated_by(&self) -> Option<Vec<Fate>> {
        Some(self.placings.as_ref()?.seats.iter().map(Placing::fate).collect())
    }

    fn is_counted(&self, paper: &Paper) -> bool {
        paper.slot.parse().is_ok_and(|it| self.race.has_filed(it))
    }

    /// Every paper that gets a receipt is kept, but for a proof, or a record of a race that has a result, that names no new cheater.
    /// Or for a further copy of a kept result that has no news, from a seat that has brought one before.
    fn take(&mut self, paper: &Paper, by: usize, now: i64, hearing_ms: i64) -> Result<(), Refusal> {
        let mut paper = paper.clone();
        match &paper.gist {
            Gist::Result(..) => {
                let copies = self.results().filter(|it| it.result() == paper.result()).count();
                if copies > 0 {
                    if self.merge(&paper).or(Err(Refusal::Unavailable))? {
                        return Ok(());
                    }
                    paper.slot = format!("{}.{copies}.{by}", paper.slot);
                }
                // Which copy convicts whom may show only with a later result, and liars can fill the other places first.
                let has_a_place =
                    copies > 0 && self.results().all(|it| it.brought_by() != Some(by));
                if self.results().count() >= MOST_RESULTS
                    && !has_a_place
                    && !self.has_news(&paper).or(Err(Refusal::Unavailable))?
                {
                    return (copies > 0)
                        .then_some(())
                        .ok_or(Refusal::Enough("results of this race"));
                }
            }
            Gist::Record(new) if self.race.result.is_none() => {
                let earlier = Vec::from_iter((0..self.papers.len()).filter(|&at| {
                    self.papers[at].gist.record().is_some_and(|it| it.seat == new.seat)
                }));
                // An old one has no identity in its gist.
                let id = |it: &Paper| it.gist.record()?.id.or_else(|| paper_id(it.file.as_bytes()));
                if let Some(&at) = earlier.iter().find(|&&at| id(&self.papers[at]) == new.id) {
                    self.complete(at, paper);
                    return Ok(());
                } else if earlier.len() >= MOST_RECORDS {
                    return Err(Refusal::Enough("records of this seat"));
                } else if !earlier.is_empty() {
                    paper.slot = format!("{}.{}", new.seat, earlier.len());
                }
            }
            Gist::Record(_) | Gist::Proof(_) => {
                let proved = paper.gist.cheaters();
                let Some(new) = (proved - cheaters(&self.papers)).iter().next() else {
                    return Ok(());
                };
                (paper.slot, paper.gist) = (format!("proof.{new}"), Gist::Proof(proved));
            }
        }
        self.add(paper, now, hearing_ms);
        Ok(())
    }

    fn results(&self) -> impl Iterator<Item = &Paper> {
        self.papers.iter().filter(|it| matches!(it.gist, Gist::Result(..)))
    }

    /// A result has come again, perhaps with other signatures. Says whether a kept copy has just its votes, and so now all that it has.
    fn merge(&mut self, again: &Paper) -> Result<bool> {
        let (copy, mut has_it_all) = (RaceResult::from_json(&again.file)?, false);
        for paper in self.papers.iter_mut().filter(|it| it.result() == again.result()) {
            let mut kept = RaceResult::from_json(&paper.file)?;
            has_it_all |= copies::votes(&kept) == copies::votes(&copy);
            if copies::merge(&mut kept, &copy) {
                paper.file = kept.to_json();
                self.new_slots.insert(paper.slot.clone());
                if self.race.state == RaceState::Conflict {
                    (self.is_to_rate, self.is_to_judge) = (true, true);
                }
            }
        }
        Ok(has_it_all)
    }

    /// Whether one more result has a new signer, as a true one among false ones does, or changes the verdict.
    /// Neither can go on for long, since a verdict only ever has more liars and fewer fixed places.
    fn has_news(&self, result: &Paper) -> Result<bool> {
        let said = |results: &[Paper]| {
            let mut signers = Seats::NONE;
            for result in results {
                signers = signers | RaceResult::from_json(&result.file)?.signers();
            }
            let (state, fates, _) = judge(&self.race, results, Seats::first(self.keys.len()))?;
            anyhow::Ok((signers, state, fates, cheaters(results)))
        };
        let all = Vec::from_iter([result].into_iter().chain(self.results()).cloned());
        Ok(said(&all)? != said(&all[1..])?)
    }

    /// What `papers` add up to, with every cheater that the race is known to have.
    fn verdict(&self, papers: &[Paper]) -> Result<impl PartialEq + use<>> {
        let (state, mut fates, result) = judge(&self.race, papers, Seats::first(self.keys.len()))?;
        blame(&mut fates, cheaters(&self.papers));
        Ok((state, fates, result))
    }

    /// The record that is kept `at` has come again. That may lack its inputs, or be from before records had an identity.
    fn complete(&mut self, at: usize, again: Paper) {
        let kept = &mut self.papers[at];
        let (Some(old), Some(new)) = (kept.gist.record(), again.gist.record()) else { return };
        let has_news = new.shows_inputs() && !old.shows_inputs();
        if has_news || old.id.is_none() {
            (kept.file, kept.gist) = (again.file, again.gist);
            self.new_slots.insert(kept.slot.clone());
            if has_news && self.race.state == RaceState::Abandoned {
                (self.is_to_rate, self.is_to_judge) = (true, true);
            }
        }
    }

    fn add(&mut self, paper: Paper, now: i64, hearing_ms: i64) {
        self.is_to_judge |= !matches!(paper.gist, Gist::Proof(_));
        let race = &mut self.race;
        match (&paper.gist, race.state) {
            (Gist::Result(..), _) => {
                race.result = race.result.or(paper.result());
                self.is_to_rate = true;
            }
            // A seat can sign a record at any time, even of a race that goes on without it.
            (_, RaceState::Open) => {
                (race.state, race.since, race.due) =
                    (RaceState::Reported, now, race.due.max(now) + hearing_ms);
            }
            (_, state) => self.is_to_rate |= state != RaceState::Reported,
        }
        self.new_slots.insert(paper.slot.clone());
        self.papers.push(paper);
    }

    /// Only a seat that is silent needs the league to have been within reach for all of the hearing.
    fn close(&mut self, uptime: Uptime, now: i64) {
        let records = self.papers.iter().filter_map(|it| it.gist.record());
        let heard_of =
            Seats::from_iter(records.flat_map(|it| it.removed.iter().copied().chain([it.seat])));
        let until = if heard_of.len() == self.keys.len() { now } else { now.min(uptime.up_at) };
        if self.race.state == RaceState::Reported && self.race.due <= until {
            (self.is_to_rate, self.is_to_judge) = (true, true);
            if self.race.id < Race::id_at(uptime.down_until) && self.race.lost == Race::NOT_LOST {
                self.race.lost = Race::MAYBE_LOST;
            }
        }
    }

    fn review(&mut self) {
        if (self.race.state, self.race.lost) == (RaceState::Abandoned, Race::NOT_LOST) {
            (self.race.lost, self.is_to_rate, self.is_to_judge) = (Race::MAYBE_LOST, true, true);
            // They no longer add up to what they were rated as.
            self.old_papers.clear();
        }
    }

    /// For how long it bars a seat from now, if at all.
    fn bar_ms(&self, seat: usize) -> i64 {
        let was_told = || self.told.iter().any(|it| it.index() == seat);
        let is_new = |note| self.placings().get(seat).is_none_or(|it| it.note != note);
        match self.fates.get(seat).map(|it| it.note) {
            // Only a result proves that a seat never came: a record may leave out that it was let in.
            Some(Note::NoShow)
                if self.is_to_judge && self.race.state != RaceState::Abandoned && was_told() =>
            {
                NO_SHOW_BAR_MS
            }
            Some(Note::Cheated) if is_new(Note::Cheated) => CHEAT_BAR_MS,
            _ => 0,
        }
    }

    /// If it fails, it has changed none of `players`.
    fn rate(&self, players: &mut Players, now: i64) -> Result<Placings> {
        let (keys, fates) = (&self.keys, &self.fates);
        let earlier = |key: &PublicKey| self.placings().get(keys.iter().position(|it| it == key)?);
        let form = |key| earlier(key).map(|it| it.before).or(players.get(key).map(|it| it.form));
        let forms: Option<Vec<_>> = keys.iter().map(form).collect();
        let forms =
            Vec::from_iter(forms.context("a player has gone")?.into_iter().map(Form::bounded));
        // An earlier release may have rated it, by another rule.
        let is_as_it_was = self
            .rated_by()
            .is_some_and(|was| was.iter().zip(fates).all(|(was, is)| was.order() == is.order()));
        ensure!(fates.len() == keys.len() && self.race.names.len() == keys.len(), "seats differ");

        let mut steps = self.placings.as_ref().map_or(Vec::new(), |it| it.earlier.clone());
        let (mut seats, mut rated) = (Vec::new(), Vec::new());
        for (seat, change) in rate(&forms, fates).into_iter().enumerate() {
            ensure!(change.is_finite(), "it would change seat {seat} by {change:?}");
            let (key, fate, note) = (keys[seat], fates[seat], fates[seat].note);
            let change = match earlier(&key).filter(|_| is_as_it_was).map(|it| it.change) {
                Some(was) if !self.is_to_judge && was.blame >= fate.blame => was,
                Some(Change { rating, uncertainty, .. }) => {
                    Change { rating, uncertainty, ..change }
                }
                None => change,
            };
            let mut player = players.get(&key).context("a player has gone")?.clone();
            let (mut before, undone) = (forms[seat], player.form.undone);
            player.form = player.form.bounded();
            match earlier(&key) {
                Some(earlier) => player.form.amend(&before, &earlier.change, &change),
                None => player.form.apply(&change),
            }
            // Its own undoing is not one of the races since.
            before.undone += player.form.undone - undone;
            player.score = player.form.score();
            if let ms @ 1.. = self.bar_ms(seat) {
                player.barred_until = player.barred_until.max(now + ms);
            }
            if self.placings.is_none() {
                steps.push(player.enter(&self.race, seat));
                player.met.extend(keys.iter().filter(|&&it| it != key).map(face));
                player.met.drain(..player.met.len().saturating_sub(Player::RIVALS_KEPT));
            }
            let is_more_than_a_place =
                fate.team.is_some() || fate.pairs.is_some() || fate.is_cut_short;
            seats.push(Placing {
                note,
                before,
                change,
                fate: is_more_than_a_place.then_some(fate),
            });
            rated.push((key, player));
        }
        players.extend(rated);
        Ok(Placings { race: self.race.id.clone(), earlier: steps, seats, at: now })
    }
}
