//! Results.

use std::collections::BTreeMap;

use serde_json::{Value, json};

use crate::log::{Entry, Log, Outcome, Standings};
use crate::run::Proof;
use crate::signing::quorum;
use crate::{Life, Roster, Seat, Seats, Signature, Version};

/// What a result has besides its statement and the signatures on that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    pub version: Version,
    pub log: Vec<Entry>,
    pub proof: Option<Proof>,
}

/// What a result says.
pub struct Statement {
    pub race: String,
    pub removed: Vec<Seat>,
    pub outcome: Outcome,
    pub charged: Vec<u32>,
    pub lives: Vec<Option<Life>>,
    pub standings: Option<Standings>,
    pub places: Vec<u8>,
    pub teams: Vec<u8>,
    pub payload: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invalid {
    UnprovedRuling(usize),
    NoOutcome,
    OtherStatement,
    BadRanking,
    MovedSeat,
    TiedWithNobody(Seat),
    /// So many seats have a team.
    Teams(usize),
    /// The payload has so many bytes.
    Payload(usize),
    UnprovedCheat(Seat),
    RepeatedSigner(Seat),
    Outsider(Seat),
    BadSignature(Seat),
    TooFewSigners {
        signed: usize,
        needed: usize,
    },
}

/// Whether a log that names no version is from before version 3. Its last ruling then has no details.
pub fn is_older(log: &Value) -> bool {
    let tally = log.as_array().and_then(|it| it.last()?.pointer("/body/ballot/precommit/end/1"));
    tally.is_some_and(|it| it.get("charged").is_some() && it.get("details").is_none())
}

impl Evidence {
    pub fn follow<'a>(&'a self, roster: &'a Roster) -> Result<Log<'a>, Invalid> {
        Log::follow(self.version, &self.log, roster).map_err(Invalid::UnprovedRuling)
    }

    pub fn verify(
        &self,
        text: &str,
        signatures: &[(Seat, Signature)],
        roster: &Roster,
    ) -> Result<Statement, Invalid> {
        let log = self.follow(roster)?;
        let statement = Statement::of(&log).ok_or(Invalid::NoOutcome)?;
        if statement.text(self.version) != text {
            return Err(Invalid::OtherStatement);
        }
        check_finish(&log)?;
        if let Outcome::Void { cheater } = statement.outcome
            && !self.proof.as_ref().is_some_and(|it| it.cheater() == cheater && it.verify(&log))
        {
            return Err(Invalid::UnprovedCheat(cheater));
        }
        for (at, &(seat, ref signature)) in signatures.iter().enumerate() {
            if signatures[..at].iter().any(|it| it.0 == seat) {
                return Err(Invalid::RepeatedSigner(seat));
            } else if !log.members().contains(seat) {
                return Err(Invalid::Outsider(seat));
            } else if !roster.signed(seat, text.as_bytes(), signature) {
                return Err(Invalid::BadSignature(seat));
            }
        }
        let (signed, needed) = (signatures.len(), quorum(log.members().len()));
        (signed >= needed).then_some(statement).ok_or(Invalid::TooFewSigners { signed, needed })
    }
}

fn check_finish(log: &Log) -> Result<(), Invalid> {
    let Some((ranking, details)) = log.finish() else { return Ok(()) };
    let followers = Seats::from_iter(ranking.iter().skip(1).copied());
    if !log.context.roster.seats().are_ranked_by(ranking) {
        Err(Invalid::BadRanking)
    } else if let Some(seat) = (details.tied - followers).iter().next() {
        Err(Invalid::TiedWithNobody(seat))
    } else if ![0, ranking.len()].contains(&details.teams.len()) {
        Err(Invalid::Teams(details.teams.len()))
    } else if details.payload.len() > 256 {
        Err(Invalid::Payload(details.payload.len()))
    } else if !log.keeps_recorded_places() {
        Err(Invalid::MovedSeat)
    } else {
        Ok(())
    }
}

impl Statement {
    pub(crate) fn of(log: &Log) -> Option<Statement> {
        let ((outcome, tally), roster) = (log.end?, log.context.roster);
        Some(Statement {
            race: roster.race.clone(),
            removed: log.removed(),
            outcome: outcome.clone(),
            charged: roster.seats().iter().map(|seat| tally.charged[seat]).collect(),
            lives: roster.seats().iter().map(|it| Some(log.terms[it].last()?.0)).collect(),
            standings: tally.standings.clone(),
            places: log.finish().map_or(Vec::new(), |(ranking, details)| details.places(ranking)),
            teams: tally.details.teams.clone(),
            payload: tally.details.payload.clone(),
        })
    }

    /// What was signed: compact JSON with its keys in order.
    fn text(&self, version: Version) -> String {
        let Statement { race, removed, charged, lives, places, teams, payload, .. } = self;
        let mut fields = BTreeMap::from([("race", json!(race)), ("removed", json!(removed))]);
        fields.extend([("charged", json!(charged)), ("lives", json!(lives))]);
        fields.extend(version.named().map(|number| ("protocol", json!(number))));
        fields.extend(self.standings.as_ref().map(|standings| ("standings", json!(standings))));
        let lists = [("places", places), ("teams", teams)];
        fields.extend(lists.iter().filter(|it| !it.1.is_empty()).map(|it| (it.0, json!(it.1))));
        if !payload.is_empty() {
            fields.insert("payload", json!(hex::encode(payload)));
        }
        match &self.outcome {
            Outcome::Finished { frame, hash, ranking } => fields.extend([
                ("outcome", json!("finished")),
                ("frame", json!(frame)),
                ("hash", json!(hash)),
                ("ranking", json!(ranking)),
            ]),
            Outcome::Void { cheater } => {
                fields.extend([("outcome", json!("void")), ("cheater", json!(cheater))]);
            }
        }
        serde_json::to_string(&fields).expect("JSON values always encode")
    }
}
