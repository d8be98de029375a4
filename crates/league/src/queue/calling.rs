//! From tickets to signed rosters. A roster is in the database before anyone is told of it.

use std::collections::BTreeSet;

use anyhow::Result;
use serde_json::json;
use skidline_league_client::{Board, Call, Entrant, Mode, Signed, unix_ms};
use skidline_net::fresh_life;
use skidline_sync::PROTOCOL_VERSION;

use super::matching::{Rules, group};
use super::stubs;
use crate::database::{json, list};
use crate::tables::{CalledLife, Race, SignedCall, Stub, Ticket};
use crate::{League, Settings};

/// From a call to its `start_by`.
pub const START_WITHIN_MS: i64 = 9000;
/// How long after its likely end the league remembers that a life has had its race, for a player who was cut off and asks again.
const CALLED_KEPT_MS: i64 = 3_600_000;

pub async fn make_races(league: &League) -> Result<()> {
    let (now, settings) = (unix_ms(), &league.settings);
    let (own, mut waiting) = league.queue.room.look();
    league.metrics.waiting.set(own.len() as i64);
    if waiting.len() < own.len() {
        // Of too many it draws lots. The oldest might all be ones that match nobody.
        let sql = "SELECT * FROM tickets WHERE since IS NOT NULL AND race IS NULL AND expires > $1
            AND (SELECT 1 FROM players WHERE players.key = tickets.key AND barred_until > 0 AND barred_until > $1 LIMIT 1) IS NULL
            ORDER BY random() LIMIT 10000";
        let anyones: Vec<Ticket> =
            league.database.connect_for_scan().await?.select(sql, [now.into()]).await?;
        let mut left_out = league.queue.room.avoided(now);
        left_out.extend(waiting.iter().map(|it| it.key));
        waiting.extend(anyones.into_iter().filter(|it| !left_out.contains(&it.key)));
    }
    // In an upgrade, a copy of another version may have taken a ticket.
    waiting.retain(|it| it.build.1 == PROTOCOL_VERSION);
    let queue =
        |mode: Mode| (Vec::from_iter(waiting.extract_if(.., |it| it.mode == mode.name)), mode);
    let (queues, mut groups) =
        (Vec::from_iter(settings.modes().into_iter().map(queue)), Vec::new());
    for (waiting, mode) in &queues {
        let rules = rules(settings, mode);
        groups.extend(group(waiting, &rules, now).into_iter().map(|it| (mode, it)));
    }
    // So a slow copy holds no ticket but those of its own players' rivals.
    groups.retain(|(_, group)| group.iter().any(|it| own.contains(&it.key)));
    let grouped = BTreeSet::from_iter(groups.iter().flat_map(|it| &it.1).map(|it| it.key));
    let left = queues.iter().flat_map(|it| &it.0).filter(|it| !grouped.contains(&it.key));
    league.queue.room.pass_over(left, now);
    if groups.is_empty() { Ok(()) } else { call_all(league, groups).await }
}

async fn call_all(league: &League, groups: Vec<(&Mode, Vec<&Ticket>)>) -> Result<()> {
    let (room, mut transaction) = (&league.queue.room, league.database.begin().await?);
    let keys = list(groups.iter().flat_map(|it| &it.1).map(|it| it.key));
    let (held, now) = (stubs::lock_to_call(&mut transaction, keys).await?, unix_ms());

    // A player may have left, been barred or been called by another copy since, or be asking again just now.
    let is_free =
        |ticket: &Ticket| held.get(&ticket.key).is_some_and(|it| it.lets_call(ticket, now));
    let doubted = groups.iter().flat_map(|it| &it.1).filter(|it| !is_free(it));
    let doubted = BTreeSet::from_iter(doubted.map(|it| it.key));
    doubted.iter().for_each(|key| room.leave_to_the_table(key));
    room.avoid(doubted, now);
    let (mut groups, broken): (Vec<_>, Vec<_>) =
        groups.into_iter().partition(|(_, group)| group.iter().all(|it| is_free(it)));
    // The rest of those are matched again while they are held. Or copies that each got some of the same tickets would make no race.
    let rest = Vec::from_iter(broken.chunk_by(|a, b| a.0 == b.0).map(|groups| {
        let tickets = groups.iter().flat_map(|it| &it.1).filter(|it| is_free(it));
        (groups[0].0, Vec::from_iter(tickets.map(|&it| it.clone())))
    }));
    for (mode, tickets) in &rest {
        let again = group(tickets, &rules(&league.settings, mode), now);
        groups.extend(again.into_iter().map(|it| (*mode, it)));
    }

    let (mut races, mut calls, mut called) = (Vec::new(), Vec::new(), Vec::new());
    let mut lives = Vec::new();
    for (mode, group) in &mut groups {
        // Nobody can choose a seat by when they queue.
        fastrand::shuffle(group);
        let (race, call) = call(league, mode, group, now)?;
        let stub = |(seat, it): (usize, &&Ticket)| Stub {
            key: it.key,
            life: it.life,
            race: Some(race.id.clone()),
            seat,
            signed_at: it.signed_at.max(held[&it.key].signed_at),
            // The race may be called off, but nobody can prove that it was.
            held_until: race.due,
            expires: race.due + CALLED_KEPT_MS,
            since: None,
        };
        called.extend(group.iter().enumerate().map(stub));
        lives.extend(
            group.iter().map(|it| CalledLife { id: CalledLife::id(it), race: race.id.clone() }),
        );
        races.push(race);
        calls.push(call);
    }
    transaction.add(&races).await?;
    transaction.add(&calls).await?;
    transaction.put(&lives).await?;
    stubs::replace(&mut transaction, &called).await?;
    transaction.commit().await?;
    league.metrics.rosters.inc_by(races.len() as u64);
    groups.iter().flat_map(|it| &it.1).for_each(|ticket| room.call(ticket));
    Ok(())
}

fn rules(settings: &Settings, mode: &Mode) -> Rules {
    Rules {
        has_relays: !settings.relays.sites.is_empty(),
        full: mode.seats.into(),
        fewest: mode.fewest.into(),
        patience_ms: i64::from(settings.patience) * 1000,
    }
}

fn call(league: &League, mode: &Mode, group: &[&Ticket], now: i64) -> Result<(Race, SignedCall)> {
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
    let entrant = |it: &&Ticket| Entrant { name: it.name.clone(), address: it.address.clone() };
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
    let race = Race::called(&call, now);
    Ok((race, SignedCall { race: id, signed: json(&Signed::seal(&league.key, &call)) }))
}
