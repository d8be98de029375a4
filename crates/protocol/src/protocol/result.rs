//! The result: a statement that a quorum signed, and all that is needed to check it from the roster.

mod conflict;
mod order;

use std::collections::BTreeMap;

use serde::de::{Error as _, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use sha2::{Digest, Sha256};
use skidline_frozen::{self as frozen, Version};

use crate::protocol::lineup::Lineup;
use crate::protocol::log::{Entry, Log};
use crate::protocol::proof::Proof;
use crate::protocol::roll::Roll;
use crate::protocol::ruling::{Decision, Finisher};
use crate::protocol::signing::SigningContext;
use crate::protocol::version::{OtherProtocol, Reader, Unread, UnreadableVersion, old};
use crate::{
    BadRanking, Bytes, Change, Details, Frame, Hash, Life, PROTOCOL_VERSION, PerSeat, Racer,
    Roster, Seat, Seats, Signature,
};
pub use conflict::Conflict;
#[doc(hidden)]
pub use order::final_order;

/// How a race ended.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// It was run to the end.
    Finished {
        /// The last frame.
        frame: Frame,
        /// The hash of the state at that frame.
        hash: Hash,
        /// Every seat, winner first.
        ranking: Vec<Seat>,
    },
    /// It failed closed.
    Void {
        /// The seat that is proved to have equivocated.
        cheater: Seat,
    },
}

/// How a race stood at a checkpoint that a quorum signed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Standings {
    /// The checkpoint.
    pub frame: Frame,
    /// The hash of the state there.
    pub hash: Hash,
    /// What [`Game::standings`](crate::Game::standings) made of it.
    pub ranking: Vec<Seat>,
}

/// What a result says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Statement {
    /// The name of the race, as in the roster.
    pub race: String,
    /// The seats that were removed, earliest first.
    pub removed: Vec<Seat>,
    /// How it ended.
    pub outcome: Outcome,
    /// For each seat, the refreshes that a quorum of the others missed for want of its inputs.
    pub charged: Vec<u32>,
    /// For each seat, the one process that may sign this: its last to be admitted, if any was.
    pub lives: Vec<Option<Life>>,
    /// For a void race, how it stood at its last fair checkpoint, if it had one.
    pub standings: Option<Standings>,
    /// For each seat, its place among the seats, from 1. Those who drew share one, as in 1, 1, 3. A void race has none.
    pub places: Vec<u8>,
    /// For each seat, its [team](Details::teams), if the game has teams.
    pub teams: Vec<u8>,
    /// The game's own [payload](Details::payload).
    pub payload: Vec<u8>,
    /// Every racer, winner first, if the race has guests or bots. [`placings`](Statement::placings) has their places.
    pub order: Vec<Racer>,
}

impl Statement {
    #[doc(hidden)]
    pub fn of(log: &Log, roster: &Roster) -> Option<Statement> {
        let removed = log.lineup().removals().into_iter().map(|(_, seat)| seat).collect();
        let (outcome, tally) = log.end()?;
        let charged = roster.seats().iter().map(|seat| tally.charged[seat]).collect();
        let (outcome, standings) = (outcome.clone(), tally.standings.clone());
        let life = |seat| Some(log.lineup().terms(seat).last()?.life);
        let (race, lives) = (roster.race().into(), roster.seats().iter().map(life).collect());
        let places = match &outcome {
            Outcome::Finished { ranking, .. } => log.details().places(ranking),
            Outcome::Void { .. } => Vec::new(),
        };
        let Details { teams, payload, .. } = log.details();
        Some(Statement {
            race,
            removed,
            outcome,
            charged,
            lives,
            standings,
            places,
            teams,
            payload,
            order: tally.order.clone(),
        })
    }

    /// The one text that every signer signs: compact JSON with its keys in order.
    #[doc(hidden)]
    pub fn text(&self) -> String {
        self.text_in(PROTOCOL_VERSION)
    }

    fn text_in(&self, protocol: u32) -> String {
        use serde_json::json;
        let mut fields =
            BTreeMap::from([("race", json!(self.race)), ("removed", json!(self.removed))]);
        fields.insert("protocol", json!(protocol));
        fields.extend([("charged", json!(self.charged)), ("lives", json!(self.lives))]);
        fields.extend(self.standings.as_ref().map(|standings| ("standings", json!(standings))));
        let lists = [("places", &self.places), ("teams", &self.teams)];
        fields.extend(lists.iter().filter(|it| !it.1.is_empty()).map(|it| (it.0, json!(it.1))));
        if !self.payload.is_empty() {
            fields.insert("payload", json!(hex::encode(&self.payload)));
        }
        if !self.order.is_empty() {
            fields.insert("order", json!(self.order));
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

/// The first frame without the seat's player. One that came back only to say that it has left went when it was put out.
#[doc(hidden)]
pub fn left_from(
    seat: Seat,
    roll: &Roll,
    decisions: impl Iterator<Item = Decision>,
) -> Option<Frame> {
    let (left, own) = (roll.left(seat)?, Vec::from_iter(decisions.filter(|it| it.seat == seat)));
    let is_return = |it: &Decision| (it.change, it.frame + 1) == (Change::Readmit, left);
    // Version 5 knew only of a return whose very first input said so.
    let put_out = own.windows(2).find(|pair| is_return(&pair[1])).map(|pair| pair[0].frame);
    Some(put_out.into_iter().chain(roll.idle_since(seat)).fold(left, Frame::min))
}

/// The place of `seat`, if it `crossed` the line before it left and before it was `gone`.
///
/// `decisions` and `roll` reach at least that far. Nothing later changes the answer.
#[doc(hidden)]
pub fn finisher(
    crossed: &PerSeat<Option<Frame>>,
    (seat, gone): (Seat, Frame),
    roll: &Roll,
    decisions: &[Decision],
) -> Option<Finisher> {
    let had_a_player =
        |seat, at| left_from(seat, roll, decisions.iter().copied()).is_none_or(|left| at < left);
    let was_racing = |seat, at| {
        let last = decisions.iter().rfind(|it| it.seat == seat && it.frame <= at);
        last.is_none_or(|it| it.change == Change::Readmit) && had_a_player(seat, at)
    };
    let gone = roll.undriven_since(seat).map_or(gone, |since| since.min(gone));
    let at = crossed[seat].filter(|&at| at < gone && had_a_player(seat, at))?;
    let no_later = Seats::ALL.without(seat).filter(|it| crossed[it].is_some_and(|its| its <= at));
    let ahead =
        no_later.filter(|it| crossed[it].is_some_and(|its| its < at && was_racing(it, its)));
    Some(Finisher { seat, ahead, open: no_later - ahead })
}

/// Whether the seat's player left before the line. A leaver that is needed races on, and gains nothing by that.
fn has_given_up(
    seat: Seat,
    (log, roll): (&Log, &Roll),
    finished_at: impl Fn(Seat) -> Option<Frame>,
) -> bool {
    let left = left_from(seat, roll, log.recorded());
    let went = if log.protocol() <= 5 { roll.left(seat) } else { left };
    went.is_some_and(|it| it <= roll.frame() && finished_at(seat).is_none_or(|at| Some(at) >= left))
}

/// The game's ranking with leavers and then removed seats last, the earliest removal lowest, unless they
/// had already finished. Those draw with nobody. `roll` is that of the last frame.
#[doc(hidden)]
pub fn final_ranking(
    (by_game, details): (&[Seat], &Details),
    (log, roll): (&Log, &Roll),
    finished_at: impl Fn(Seat) -> Option<Frame>,
) -> (Vec<Seat>, Details) {
    let lineup = log.lineup();
    let gave_up = |seat| has_given_up(seat, (log, roll), &finished_at);
    let last = lineup.last_places();
    let mut rest = Vec::from_iter(by_game.iter().copied().filter(|seat| !last.contains(seat)));
    rest.sort_by_key(|&seat| gave_up(seat));
    let places = details.places(by_game);
    let place = |seat: Seat| places.get(seat.index()).filter(|_| !gave_up(seat));
    let (mut ranking, mut tied, mut draw) = (Vec::new(), Seats::NONE, Seats::NONE);
    while !rest.is_empty() {
        let is_next = |&seat: &Seat| rest.iter().all(|&it| !lineup.beaten_by(seat).contains(it));
        let seat = rest.remove(rest.iter().position(is_next).unwrap_or(0));
        let is_level =
            ranking.last().is_some_and(|&it| place(it).is_some() && place(it) == place(seat));
        if is_level && (draw & lineup.beaten_by(seat)).is_empty() {
            tied.insert(seat);
        } else {
            draw = Seats::NONE;
        }
        draw.insert(seat);
        ranking.push(seat);
    }
    ranking.extend(last);
    (ranking, Details { tied, ..details.clone() })
}

/// Whether the log's finish, if it has one, leaves each removed seat where the quorum that removed it did.
///
/// The last quorum can be a single key. So it is believed only on the order of its own members.
pub(crate) fn keeps_recorded_places(log: &Log) -> bool {
    let Some((Outcome::Finished { ranking, .. }, tally)) = log.end() else { return true };
    let (lineup, places) = (log.lineup(), log.details().places(ranking));
    let (last, place) = (lineup.last_places(), |seat: Seat| places.get(seat.index()));
    let is_behind = |&seat| lineup.beaten_by(seat).iter().all(|by| place(by) < place(seat));
    ranking.ends_with(&last)
        && order::ends_with(&tally.order, &last)
        && last.iter().all(|&seat| !tally.tied.contains(seat))
        && ranking.iter().all(is_behind)
}

/// A result file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RaceResult {
    /// The signed text. Believe nothing in it before [`verify`](RaceResult::verify).
    pub statement: String,
    #[doc(hidden)]
    pub signatures: Vec<(Seat, Signature)>,
    /// Without it, two cheaters could claim that the rest were removed and sign as the majority.
    #[doc(hidden)]
    pub log: Vec<Entry>,
    #[doc(hidden)]
    pub proof: Option<Proof>,
    /// The log and proof of a result of version 3 or 4. The two above are then empty, so no live rule sees any of it.
    #[doc(hidden)]
    pub old: Option<Box<frozen::result::Evidence>>,
}

/// What the result files of all versions share.
#[derive(Serialize, Deserialize)]
struct File<L, P> {
    statement: String,
    #[serde(serialize_with = "write_signatures", deserialize_with = "read_signatures")]
    signatures: Vec<(Seat, Signature)>,
    #[serde(default)]
    log: L,
    #[serde(skip_serializing_if = "Option::is_none")]
    proof: Option<P>,
}

/// A file that is not a result at all, or is one of a version that this library can't read.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.describe("a result file"))]
pub struct MalformedResult(Unread);

impl MalformedResult {
    /// Its version, if that is why it was not read. Such a file is neither invalid nor to be written over.
    pub fn unreadable(&self) -> Option<UnreadableVersion> {
        self.0.version()
    }
}

/// Why a well-formed result proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum InvalidResult {
    /// The roster names another version of the protocol.
    #[error(transparent)]
    OtherProtocol(#[from] OtherProtocol),
    /// The ruling at this index is forged, or from another race.
    #[error("ruling {0} of the log is not signed by a quorum of this roster")]
    UnprovedRuling(usize),
    /// The log is cut short.
    #[error("the log does not end with an outcome")]
    NoOutcome,
    /// The statement has been changed.
    #[error("the statement is not the one that the log leads to")]
    OtherStatement,
    /// A seat is missing from the ranking, or in it twice.
    #[error("the ranking does not have every seat once")]
    BadRanking,
    /// The ranking goes against what the log has recorded of a removed seat.
    #[error("the ranking moves a removed seat from the place that the log gave it")]
    MovedSeat,
    /// The draws, teams, payload or order are none that a race can have.
    #[error(transparent)]
    BadDetails(BadRanking),
    /// It names this seat as a cheater, by a void or by its proof, and has no good proof of that.
    #[error("nothing proves that seat {0} cheated")]
    UnprovedCheat(Seat),
    /// This seat is among the signers twice.
    #[error("seat {0} signs twice")]
    RepeatedSigner(Seat),
    /// This signer was removed, or never had a seat.
    #[error("seat {0} signs, but is not in the race")]
    Outsider(Seat),
    /// This seat did not sign the statement.
    #[error("the signature of seat {0} is not good")]
    BadSignature(Seat),
    /// The signers are not a quorum.
    #[error("{signed} seats signed, and it takes {needed}")]
    TooFewSigners {
        /// How many signed.
        signed: usize,
        /// How many make a quorum.
        needed: usize,
    },
}

impl RaceResult {
    /// Reads a result file, of any [readable](crate::READABLE_PROTOCOLS) version.
    pub fn from_json(text: &str) -> Result<RaceResult, MalformedResult> {
        let file = serde_json::from_str(text).map_err(Unread::Json);
        file.and_then(RaceResult::read).map_err(MalformedResult)
    }

    fn read(file: File<Value, Value>) -> Result<RaceResult, Unread> {
        let File { statement, signatures, log, proof } = file;
        let log = if log.is_null() { Value::Array(Vec::new()) } else { log };
        let reader = Reader::of_text(&statement)?;
        if reader == Reader::Frozen(Version::V3) && frozen::result::is_older(&log) {
            return Err(UnreadableVersion { protocol: None }.into());
        }
        let (rest, (mut log, mut proof, mut old)) =
            (Value::Array(vec![log, proof.into()]), Default::default());
        match reader {
            Reader::Live(_) => (log, proof) = serde_json::from_value(rest)?,
            Reader::Frozen(version) => {
                let (log, proof) = serde_json::from_value(rest)?;
                old = Some(Box::new(frozen::result::Evidence { version, log, proof }));
            }
        }
        Ok(RaceResult { statement, signatures, log, proof, old })
    }

    /// The version of the protocol that its race was run by, and by whose rules it is checked.
    pub fn protocol(&self) -> u32 {
        let live = || Reader::live_version(&self.statement);
        self.old.as_ref().map_or_else(live, |it| it.version as u32)
    }

    /// The result file.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a result always encodes") + "\n"
    }

    /// The result's identity: the SHA-256 hash of its statement. The seats' files differ in whose
    /// signatures they happen to carry, but all have this. It means nothing unless the result verifies.
    pub fn id(&self) -> Bytes<32> {
        Bytes(Sha256::digest(&self.statement).into())
    }

    /// The seats whose signatures it carries.
    pub fn signers(&self) -> Seats {
        self.signatures.iter().map(|&(seat, _)| seat).collect()
    }

    /// Checks everything, trusting only `roster`, and gives what is proved.
    pub fn verify(&self, roster: &Roster) -> Result<Statement, InvalidResult> {
        OtherProtocol::check(self.protocol(), roster)?;
        if let Some(evidence) = &self.old {
            return old::verify_result(evidence, (&self.statement, &self.signatures), roster);
        }
        let (log, context) = self.follow_log(roster)?;
        let statement = Statement::of(&log, roster).ok_or(InvalidResult::NoOutcome)?;
        if statement.text_in(log.protocol()) != self.statement {
            return Err(InvalidResult::OtherStatement);
        }
        match statement.outcome {
            Outcome::Finished { ref ranking, .. } => {
                BadRanking::check("ranking", ranking, roster.seats())
                    .or(Err(InvalidResult::BadRanking))?;
                log.details().check(ranking).map_err(InvalidResult::BadDetails)?;
                order::check(&statement.order, ranking, &log).map_err(InvalidResult::BadDetails)?;
                if !keeps_recorded_places(&log) {
                    return Err(InvalidResult::MovedSeat);
                }
            }
            Outcome::Void { cheater } => {
                if !statement.order.is_empty() {
                    return Err(InvalidResult::BadDetails(BadRanking::OrderAgainstRanking));
                }
                log.details()
                    .check_teams(roster.seats().len())
                    .map_err(InvalidResult::BadDetails)?;
                if self.proof.as_ref().map(Proof::cheater) != Some(cheater) {
                    return Err(InvalidResult::UnprovedCheat(cheater));
                }
            }
        }
        // No signature covers it, so anyone could add one to a finish.
        if let Some(proof) = self.proof.as_ref().filter(|proof| !proof.verify(&context)) {
            return Err(InvalidResult::UnprovedCheat(proof.cheater()));
        }
        self.check_signatures(log.lineup(), roster)?;
        Ok(statement)
    }

    pub(crate) fn follow_log(
        &self,
        roster: &Roster,
    ) -> Result<(Log, SigningContext), InvalidResult> {
        Log::follow(self.protocol(), &self.log, roster).map_err(InvalidResult::UnprovedRuling)
    }

    fn check_signatures(&self, lineup: &Lineup, roster: &Roster) -> Result<(), InvalidResult> {
        let mut signers = Seats::NONE;
        for &(seat, ref signature) in &self.signatures {
            if signers.contains(seat) {
                return Err(InvalidResult::RepeatedSigner(seat));
            } else if !lineup.members().contains(seat) {
                return Err(InvalidResult::Outsider(seat));
            } else if !roster.signed(seat, self.statement.as_bytes(), signature) {
                return Err(InvalidResult::BadSignature(seat));
            }
            signers.insert(seat);
        }
        let (signed, needed) = (signers.len(), lineup.quorum());
        if signed < needed { Err(InvalidResult::TooFewSigners { signed, needed }) } else { Ok(()) }
    }
}

impl Serialize for RaceResult {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let (statement, signatures) = (self.statement.clone(), self.signatures.clone());
        match self.old.as_deref() {
            None => File { statement, signatures, log: &self.log, proof: self.proof.as_ref() }
                .serialize(out),
            Some(old) => File { statement, signatures, log: &old.log, proof: old.proof.as_ref() }
                .serialize(out),
        }
    }
}

impl<'de> Deserialize<'de> for RaceResult {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<RaceResult, D::Error> {
        RaceResult::read(File::deserialize(from)?).map_err(D::Error::custom)
    }
}

fn write_signatures<S: Serializer>(list: &[(Seat, Signature)], out: S) -> Result<S::Ok, S::Error> {
    out.collect_map(list.iter().map(|(seat, signature)| (seat.to_string(), signature)))
}

/// Keeps repeated keys, which a map would hide from [`RaceResult::verify`].
fn read_signatures<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<(Seat, Signature)>, D::Error> {
    struct Entries;
    impl<'de> Visitor<'de> for Entries {
        type Value = Vec<(Seat, Signature)>;

        fn expecting(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
            f.write_str("a map from seats to signatures")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Self::Value, A::Error> {
            let mut entries = Vec::new();
            while let Some((seat, signature)) = map.next_entry::<String, Signature>()? {
                let seat = seat.parse().ok().and_then(Seat::new);
                entries.push((
                    seat.ok_or(serde::de::Error::custom("a signer is no seat"))?,
                    signature,
                ));
            }
            Ok(entries)
        }
    }
    from.deserialize_map(Entries)
}

#[cfg(test)]
mod tests;
