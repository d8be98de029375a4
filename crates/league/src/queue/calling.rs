//! From tickets to signed rosters. Nobody is told of one before the database has it, or else both this copy's heir and its disk.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::json;
use skidline_league_client::{Board, Call, Entrant, Mode, Signed, unix_ms};
use skidline_net::fresh_life;
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout};

use super::matching::{Rules, group};
use super::{Pool, Ticket, saving};
use crate::copies::{Ask, Spool};
use crate::leases::Room;
use crate::tables::{Race, Stub, TermId};
use crate::{League, Settings};

/// From a call to its `start_by`.
pub const START_WITHIN_MS: i64 = 9000;
/// How often the matcher looks.
pub const TICK_MS: i64 = 40;
/// How long after its likely end the league remembers that a life has had its race, for a player who was cut off and asks again.
const CALLED_KEPT_MS: i64 = 2 * 3_600_000;
/// And of how many lives of a key, at most. They are more than it has races of a minute in that time.
const LIVES_KEPT: usize = 128;
/// The races in a batch, and the batches that may wait for the database at once.
const MOST_RACES: usize = 200;
const MOST_BATCHES: usize = 3;
/// How long a batch waits for the database, if there is an heir.
const PATIENCE: Duration = Duration::from_millis(200);

/// One race's call, with all the rows that it changes.
#[derive(Clone, Serialize, Deserialize)]
pub struct Made {
    pub race: Race,
    pub signed: Signed,
    /// In seat order.
    pub stubs: Vec<Stub>,
}

impl Made {
    pub fn term(&self) -> TermId {
        self.stubs[0].holder
    }
}

pub async fn keep_calling(league: Arc<League>) -> Infallible {
    let (mut batches, mut matched) = (JoinSet::new(), VecDeque::new());
    loop {
        while let Some(ended) = match batches.len() >= league.database.at_once(MOST_BATCHES) {
            true => batches.join_next().await,
            false => batches.try_join_next(),
        } {
            ended.expect("no batch panics");
        }
        let began = Instant::now();
        league
            .metrics
            .leases
            .set(league.leases.room.sweep(league.database.absence.is_away()) as i64);
        // A look at a crowd takes long, so all its races are called before the next. Or the more waited, the fewer would be.
        if matched.is_empty() {
            matched = match_up(&league);
        }
        let groups = begin_calls(&league.leases.room, &mut matched);
        if !groups.is_empty() {
            batches.spawn(call_all(league.clone(), groups));
        }
        if matched.is_empty() {
            // A crowd that matches nobody gets no more than half of a core.
            let pause = (2 * began.elapsed()).max(Duration::from_millis(TICK_MS as u64));
            sleep_until((began + pause).into()).await;
        }
    }
}

type Matched = VecDeque<(Mode, Vec<Ticket>)>;
type Group = (Mode, Vec<(Arc<Ticket>, Stub)>);

/// All the races that can be made now, those of the longest waits first.
fn match_up(league: &League) -> Matched {
    let (now, mut waiting, mut all) = (unix_ms(), league.leases.room.look(unix_ms()), Vec::new());
    league.metrics.waiting.set(waiting.len() as i64);
    league.queue.census.take(&waiting, now);
    for mode in league.settings.modes() {
        let its = Vec::from_iter(waiting.extract_if(.., |it| it.mode == mode.name));
        let matched = group(&its, &rules(&league.settings, &mode), now);
        all.extend(
            matched.into_iter().map(|it| (mode.clone(), Vec::from_iter(it.into_iter().cloned()))),
        );
    }
    all.sort_by_cached_key(|it| it.1.iter().map(|it| it.since).min());
    all.into()
}

/// The next batch of those whose players all still wait.
fn begin_calls(room: &Room, matched: &mut Matched) -> Vec<Group> {
    let begin = |(mode, group): (Mode, Vec<_>)| {
        Some((mode, room.begin_call(&Vec::from_iter(&group), unix_ms())?))
    };
    std::iter::from_fn(|| matched.pop_front()).filter_map(begin).take(MOST_RACES).collect()
}

async fn call_all(league: Arc<League>, groups: Vec<Group>) {
    let (room, now, mut calls) = (&league.leases.room, unix_ms(), Vec::new());
    for (mode, mut group) in groups {
        // Nobody can choose a seat by when they queue.
        fastrand::shuffle(&mut group);
        let (tickets, mut stubs): (Vec<_>, Vec<_>) = group.into_iter().unzip();
        league.copies.busy_pools.count(Pool::home(&tickets[0], &league.settings), now);
        match call(&league, &mode, &Vec::from_iter(tickets.iter().map(|it| &**it)), now) {
            Ok((race, signed)) => {
                stubs.iter_mut().enumerate().for_each(|(seat, it)| seat_in(&race, seat, it));
                calls.push(Made { race, signed, stubs });
            }
            Err(why) => {
                league.metrics.failed("matching", why);
                room.call_off(&stubs, |_| true);
            }
        }
    }
    // A term may have ended while they were being matched. It has taken its guests with it.
    if let Some(term) = calls.last().map(Made::term) {
        calls.retain(|it| it.term() == term);
        confirm(&league, term, calls.into(), now).await;
    }
}

fn seat_in(race: &Race, seat: usize, stub: &mut Stub) {
    (stub.race, stub.seat, stub.calls) = (race.id.clone(), seat, stub.calls + 1);
    // The race may be called off, but nobody can prove that it was.
    (stub.held_until, stub.expires) = (race.due, race.due + CALLED_KEPT_MS);
    stub.lives.truncate(LIVES_KEPT);
}

/// Has the database take the `calls`, or else the heir, and lets them go out.
async fn confirm(league: &Arc<League>, term: TermId, calls: Arc<[Made]>, made_at: i64) {
    let (room, backlog, database) = (&league.leases.room, &league.copies.backlog, &league.database);
    let saving = database.unless_it_moves(saving::save_if_free(database, term, &calls));
    let mut saving = Box::pin(league.metrics.timed("matching", saving));
    let is_behind = database.absence.is_away() || backlog.age() > PATIENCE;
    let answer = if is_behind { None } else { timeout(PATIENCE, &mut saving).await.ok() };
    let owed = answer.as_ref().is_none_or(Option::is_none).then(|| backlog.owe(term, &calls));
    let is_too_late = || unix_ms() > made_at + START_WITHIN_MS + 2000;
    if let Some((heir, number)) = owed.flatten() {
        drop(saving);
        let mut saved = pin!(backlog.until_saved(number));
        let kept = async {
            let ask = Ask::Keep { term, number, calls: calls.to_vec() };
            loop {
                if let Some(heir) = league.copies.find(|it| it.name == heir)
                    && league.copies.ask(&heir, &ask).await.is_ok_and(|is_kept: bool| is_kept)
                {
                    break;
                }
                sleep(PATIENCE).await;
            }
            // Only now, or a start could save a call that was never confirmed.
            if !spool(league, &calls, number).await {
                std::future::pending().await
            }
        };
        tokio::select! { () = &mut saved => {}, () = kept => {} }
        league.metrics.rosters.inc_by(calls.len() as u64);
        return room.publish(calls.iter(), number, is_too_late());
    }
    // After a failure it may have been saved or not. The rows say which, once their leases are taken anew.
    let doubted = match answer {
        Some(answer) => answer,
        None => saving.await,
    };
    let is_doubted = |key: &_| doubted.as_ref().is_none_or(|it| it.contains(key));
    let (broken, whole): (Vec<_>, Vec<_>) =
        calls.iter().partition(|it| it.stubs.iter().any(|it| is_doubted(&it.key)));
    league.metrics.rosters.inc_by(whole.len() as u64);
    room.publish(whole.into_iter(), 0, is_too_late());
    broken.into_iter().for_each(|it| room.call_off(&it.stubs, is_doubted));
}

/// Says whether they are on the disk. They stay there until the database has the backlog's batch `number`.
async fn spool(league: &Arc<League>, calls: &Arc<[Made]>, number: u64) -> bool {
    let (copies, metrics, calls) = (league.copies.clone(), league.metrics.clone(), calls.clone());
    let (written, is_written) = oneshot::channel();
    tokio::spawn(async move {
        let file = copies.spool.write(&Vec::from_iter(calls.iter().map(|it| &it.race))).await;
        drop(calls);
        let Ok(file) = file.inspect_err(|why| metrics.failed("spool", why)) else { return };
        let _the_database_was_quicker = written.send(());
        copies.backlog.until_saved(number).await;
        Spool::remove(file);
    });
    is_written.await.is_ok()
}

fn rules(settings: &Settings, mode: &Mode) -> Rules {
    Rules {
        has_relays: !settings.relays.sites.is_empty(),
        full: mode.seats.into(),
        fewest: mode.fewest.into(),
        patience_ms: i64::from(settings.patience) * 1000,
    }
}

fn call(league: &League, mode: &Mode, group: &[&Ticket], now: i64) -> Result<(Race, Signed)> {
    let (id, seconds) = (format!("{}{}", Race::id_at(now), fresh_life()), mode.seconds);
    let (build, protocol) = &group[0].build;
    let roster = json!({
        "race": id,
        "keys": Vec::from_iter(group.iter().map(|it| it.key)),
        "first_lives": Vec::from_iter(group.iter().map(|it| it.life)),
        "start_by": (now + START_WITHIN_MS) / 1000,
        "build": build,
        "protocol": protocol,
    });
    let entrant = |it: &&Ticket| Entrant {
        name: it.name.clone(),
        address: it.address.clone(),
        choice: it.choice.clone(),
    };
    let entrants = group.iter().map(entrant).collect();
    let (relays, delays) =
        (&league.settings.relays, Vec::from_iter(group.iter().map(|it| &it.delays)));
    let call = Call {
        roster: serde_json::from_value(roster)?,
        board: Board { mode: mode.name.clone(), season: league.settings.season(now) },
        seconds,
        entrants,
        input_delay: relays.input_delay(&delays),
        relays: relays.nearest(&delays, &id, seconds),
        introducer: relays.introducer(),
    };
    Ok((Race::called(&call, now), Signed::seal(&league.key, &call)))
}

#[cfg(test)]
mod tests;
