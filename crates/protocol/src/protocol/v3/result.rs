//! The results of version 3.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};

use super::log::{Entry, Log, Outcome, Tally};
use super::quorum;
use super::run::Proof;
use crate::{BadRanking, Details, InvalidResult, Roster, Seat, Seats, Signature, Statement};

/// What a result has besides its statement and the signatures on that.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Evidence {
    pub log: Vec<Entry>,
    pub proof: Option<Proof>,
}

/// Whether a log that names no version is older still. Its last ruling then has no details.
pub fn is_older(log: &Value) -> bool {
    let tally = log.as_array().and_then(|it| it.last()?.pointer("/body/ballot/precommit/end/1"));
    tally.is_some_and(|it| it.get("charged").is_some() && it.get("details").is_none())
}

impl Evidence {
    pub fn verify(
        &self,
        text: &str,
        signatures: &[(Seat, Signature)],
        roster: &Roster,
    ) -> Result<Statement, InvalidResult> {
        let log = Log::follow(&self.log, roster).map_err(InvalidResult::UnprovedRuling)?;
        let (outcome, tally) = log.end.ok_or(InvalidResult::NoOutcome)?;
        let statement = statement(&log, outcome, tally);
        if self::text(&statement, outcome, tally) != text {
            return Err(InvalidResult::OtherStatement);
        }
        match *outcome {
            Outcome::Finished { ref ranking, .. } => {
                BadRanking::check("ranking", ranking, roster.seats())
                    .or(Err(InvalidResult::BadRanking))?;
                let details = Details::from(tally.details.clone());
                details.check(ranking).map_err(InvalidResult::BadDetails)?;
            }
            Outcome::Void { cheater } => {
                if !self.proof.as_ref().is_some_and(|it| it.cheater() == cheater && it.verify(&log))
                {
                    return Err(InvalidResult::UnprovedCheat(cheater));
                }
            }
        }
        let mut signers = Seats::NONE;
        for &(seat, ref signature) in signatures {
            if signers.contains(seat) {
                return Err(InvalidResult::RepeatedSigner(seat));
            } else if !log.members().contains(seat) {
                return Err(InvalidResult::Outsider(seat));
            } else if !roster.signed(seat, text.as_bytes(), signature) {
                return Err(InvalidResult::BadSignature(seat));
            }
            signers.insert(seat);
        }
        let (signed, needed) = (signers.len(), quorum(log.members().len()));
        (signed >= needed)
            .then_some(statement)
            .ok_or(InvalidResult::TooFewSigners { signed, needed })
    }
}

fn statement(log: &Log, outcome: &Outcome, tally: &Tally) -> Statement {
    let (roster, details) = (log.context.roster, Details::from(tally.details.clone()));
    Statement {
        race: roster.race().into(),
        removed: log.removed(),
        outcome: outcome.clone().into(),
        charged: roster.seats().iter().map(|seat| tally.charged[seat]).collect(),
        lives: roster.seats().iter().map(|seat| log.lives[seat].last().copied()).collect(),
        standings: tally.standings.clone().map(Into::into),
        places: match outcome {
            Outcome::Finished { ranking, .. } => details.places(ranking),
            Outcome::Void { .. } => Vec::new(),
        },
        teams: details.teams,
        payload: details.payload,
    }
}

/// What was signed: compact JSON with its keys in order.
fn text(statement: &Statement, outcome: &Outcome, tally: &Tally) -> String {
    let Statement { race, removed, charged, lives, places, teams, payload, .. } = statement;
    let mut fields = BTreeMap::from([("race", json!(race)), ("removed", json!(removed))]);
    fields.extend([("charged", json!(charged)), ("lives", json!(lives))]);
    fields.extend(tally.standings.as_ref().map(|standings| ("standings", json!(standings))));
    let lists = [("places", places), ("teams", teams)];
    fields.extend(lists.iter().filter(|it| !it.1.is_empty()).map(|it| (it.0, json!(it.1))));
    if !payload.is_empty() {
        fields.insert("payload", json!(hex::encode(payload)));
    }
    match outcome {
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
