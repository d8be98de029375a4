//! From tickets to signed rosters. A roster is in the database before anyone is told of it.

use std::collections::BTreeSet;

use anyhow::Result;
use serde::Deserialize;
use serde_json::{Value, json};
use skidline_league_client::{Call, Entrant, Signed, unix_ms};
use skidline_net::fresh_life;
use skidline_sync::{Life, PROTOCOL_VERSION, PublicKey};

use super::matching::{Sizes, group};
use crate::League;
use crate::database::{Turn, json, list, overwrite};
use crate::tables::{CalledLife, Race, SignedCall, Ticket};

/// From a call to its `start_by`.
pub const START_WITHIN_MS: i64 = 9000;
/// How long after its likely end the league remembers that a life has had its race, for a player who was cut off and asks again.
const CALLED_KEPT_MS: i64 = 3_600_000;

#[derive(PartialEq, Eq, PartialOrd, Ord, Deserialize)]
struct Held {
    key: PublicKey,
    life: Life,
}

pub async fn make_races(league: &League) -> Result<()> {
    let (now, settings) = (unix_ms(), &league.settings);
    // Of too many it draws lots. The oldest might all be ones that match nobody.
    let sql = "SELECT * FROM tickets WHERE race IS NULL AND expires > $1
        AND NOT EXISTS (SELECT 1 FROM players WHERE players.key = tickets.key AND barred_until > $1)
        ORDER BY random() LIMIT 10000";
    // It is read with no lock, or a copy that is paused amid so long an answer would hold up the others.
    let mut waiting: Vec<Ticket> =
        league.database.connect_for_scan().await?.select(sql, [now.into()]).await?;
    // In an upgrade, a copy of another version may have taken a ticket.
    waiting.retain(|it| it.build.1 == PROTOCOL_VERSION);
    let sizes = Sizes {
        full: settings.seats.into(),
        fewest: settings.fewest().into(),
        patience_ms: i64::from(settings.patience) * 1000,
    };
    let mut groups = group(&waiting, &sizes, now);
    if groups.is_empty() {
        league.metrics.waiting.set(waiting.len() as i64);
        return Ok(());
    }
    let Some(mut turn) = league.database.take_turn(Turn::Matching).await? else { return Ok(()) };
    let now = unix_ms();

    // A player may have left or been barred since, or be asking again just now. That race is made next time.
    let sql =
        "SELECT key, life FROM tickets WHERE key IN LIST($1) AND race IS NULL AND expires > $2
        AND NOT EXISTS (SELECT 1 FROM players WHERE players.key = tickets.key AND barred_until > $2)
        FOR UPDATE SKIP LOCKED";
    let keys = list(groups.iter().flatten().map(|it| it.key));
    let held = BTreeSet::from_iter(turn.select::<Held>(sql, [keys, now.into()]).await?);
    groups
        .retain(|group| group.iter().all(|it| held.contains(&Held { key: it.key, life: it.life })));

    let (mut races, mut calls, mut called) = (Vec::new(), Vec::new(), Vec::new());
    let mut lives = Vec::new();
    for mut group in groups {
        // Nobody can choose a seat by when they queue.
        fastrand::shuffle(&mut group);
        let (race, call) = call(league, &group, now)?;
        // The race may be called off, but nobody can prove that it was.
        let (expires, held_until) = (race.due + CALLED_KEPT_MS, race.due);
        let mark = |it: &&Ticket| Ticket {
            key: it.key,
            race: Some(race.id.clone()),
            since: it.held_until,
            expires,
            held_until,
            ..Ticket::default()
        };
        called.extend(group.iter().map(mark));
        lives.extend(
            group.iter().map(|it| CalledLife { id: CalledLife::id(it), race: race.id.clone() }),
        );
        races.push(race);
        calls.push(call);
    }
    turn.put(&races).await?;
    turn.put(&calls).await?;
    turn.put(&lives).await?;
    let marks = overwrite(
        ["race", "since", "expires", "held_until", "address", "origin", "met"].into_iter(),
    );
    turn.insert::<_, Value>(&called, &marks).await?;
    turn.commit().await?;
    league.metrics.rosters.inc_by(races.len() as u64);
    league.metrics.waiting.set((waiting.len() - called.len()) as i64);
    Ok(())
}

fn call(league: &League, group: &[&Ticket], now: i64) -> Result<(Race, SignedCall)> {
    let (id, seconds) = (format!("{}{}", Race::id_at(now), fresh_life()), league.settings.seconds);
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
    let call = Call { roster: serde_json::from_value(roster)?, seconds, entrants };
    let race = Race::called(&call, now);
    Ok((race, SignedCall { race: id, signed: json(&Signed::seal(&league.key, &call)) }))
}
