//! The record of abandonment: what one seat can show of a race that came to no result.
//!
//! Nobody can prove who went silent. So it keeps apart what quorums signed and what its signer says.

use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::Value;
use skidline_frozen::abandonment::Evidence;

use crate::protocol::checkpoint::CheckpointCertificate;
use crate::protocol::log::{Entry, Log};
use crate::protocol::proof::Proof;
use crate::protocol::run::Claim;
use crate::protocol::signing::{SigningContext, encode};
use crate::protocol::version::{OtherProtocol, Reader, Unread, UnreadableVersion, old};
use crate::{
    BadRanking, Frame, Hash, Outcome, PROTOCOL_VERSION, Particulars, Roster, Seat, Seats,
    SecretKey, Signature, Standings,
};

/// One seat's word on how the race broke off. A liar can say anything here.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// The name of the race, as in the roster.
    pub race: String,
    /// Who says so.
    pub seat: Seat,
    /// Its player left, and did not wait to see whether the race would resume.
    pub left: bool,
    /// The last frame that it settled.
    pub frame: Frame,
    /// The members that it still heard, directly or through another.
    #[serde(with = "listed")]
    pub in_touch: Seats,
    /// For each other seat, how long ago it last heard it directly, if it ever did.
    pub silent_ms: Vec<Option<u64>>,
    /// It owns up to having been away itself: it was stopped for a whole rejoin window as the race broke off, or
    /// it crashed and was not let in again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dropped_out: bool,
}

/// What a record proves. A liar can't make any of it up, but can leave out the newest of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Abandoned {
    /// The seats that began the race. None, if the record does not show that it began.
    #[serde(with = "listed")]
    pub starters: Seats,
    /// Those, and the seats that were let in later.
    #[serde(with = "listed")]
    pub admitted: Seats,
    /// How many rulings it shows.
    pub rulings: u32,
    /// The seats that those removed, earliest first.
    pub removed: Vec<Seat>,
    /// How the race stood at a certified checkpoint, if a quorum called that fair. Removed seats are where the game had them.
    pub standings: Option<Standings>,
    /// The seats that signed that checkpoint.
    #[serde(with = "listed")]
    pub certifiers: Seats,
    /// The end that a quorum voted for, if it did, and too few then signed the result.
    pub ruled: Option<Outcome>,
    /// A seat that is proved to have equivocated.
    pub cheater: Option<Seat>,
    /// The seats of which it shows a signed input, and which therefore knew of the start.
    #[serde(with = "listed", skip_serializing_if = "listed::is_empty")]
    pub racers: Seats,
    /// What is not proved, but only signed.
    pub account: Account,
}

impl Abandoned {
    /// How far into the race it reaches. Among the records of one race, take the standings of the greatest.
    ///
    /// Its log may be cut short, so take the removals from the one with the most `rulings`.
    pub fn progress(&self) -> impl Ord + Copy + use<> {
        // A void that is ruled ranks nobody, so it is no newer than the certificate that comes with it.
        let is_finished = matches!(self.ruled, Some(Outcome::Finished { .. }));
        (
            is_finished,
            self.standings.as_ref().map(|it| it.frame),
            self.rulings,
            self.cheater.is_some(),
        )
    }

    fn of(
        account: Account,
        log: &Log,
        certificate: Option<&CheckpointCertificate>,
        proof: Option<&Proof>,
        claims: &[Claim],
    ) -> Abandoned {
        Abandoned {
            starters: log.lineup().starters(),
            admitted: Seats::ALL.filter(|seat| log.lineup().latest(seat).is_some()),
            rulings: log.height(),
            removed: log.lineup().removals().into_iter().map(|(_, seat)| seat).collect(),
            standings: certificate
                .filter(|it| it.is_fair(log))
                .and_then(|it| it.body.tally().standings),
            certifiers: certificate.map_or(Seats::NONE, |it| it.signers()),
            ruled: log.outcome().cloned(),
            cheater: proof.map(Proof::cheater),
            racers: claims.iter().map(Claim::seat).collect(),
            account,
        }
    }

    /// The signed text. It has no `outcome`, so it can't pass for the statement of a result.
    fn text(&self, protocol: u32, claims: &[Claim]) -> String {
        #[derive(Serialize)]
        struct Text<'a> {
            protocol: u32,
            #[serde(flatten)]
            proved: &'a Abandoned,
            #[serde(skip_serializing_if = "Option::is_none")]
            claims: Option<Hash>,
        }
        let claims = (!claims.is_empty()).then(|| Hash::of(&encode(&claims)));
        let text = Text { protocol, proved: self, claims };
        serde_json::to_string(&text).expect("plain values always encode")
    }
}

/// A record of abandonment, as a file. It is not a result, and any result of the race overrides it:
/// a seat can sign one at any time, even of a race that goes on without it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Abandonment {
    abandonment: String,
    signature: Signature,
    log: Vec<Entry>,
    certificate: Option<CheckpointCertificate>,
    proof: Option<Proof>,
    claims: Vec<Claim>,
    /// The evidence of a record of version 3 or 4, which leaves those empty.
    old: Option<Box<Evidence>>,
}

/// What the records of all versions share.
#[derive(Serialize, Deserialize)]
struct File<L, C, P, R> {
    abandonment: String,
    signature: Signature,
    #[serde(default)]
    log: L,
    certificate: Option<C>,
    #[serde(skip_serializing_if = "Option::is_none")]
    proof: Option<P>,
    #[serde(default = "Vec::new", skip_serializing_if = "Vec::is_empty")]
    claims: Vec<R>,
}

/// A file that is not a record of abandonment at all, or is one of a version that this library can't read.
#[derive(Debug, thiserror::Error)]
#[error("{}", .0.describe("a record of abandonment"))]
pub struct MalformedAbandonment(Unread);

impl MalformedAbandonment {
    /// Its version, if that is why it was not read. Such a file is neither invalid nor to be written over.
    pub fn unreadable(&self) -> Option<UnreadableVersion> {
        self.0.version()
    }
}

/// Why a well-formed record proves nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum InvalidAbandonment {
    #[error(transparent)]
    OtherProtocol(#[from] OtherProtocol),
    #[error("it has no account of this race")]
    BadAccount,
    #[error("the signature of seat {0} is not good")]
    BadSignature(Seat),
    #[error("ruling {0} of the log is not signed by a quorum of this roster")]
    UnprovedRuling(usize),
    #[error("the checkpoint is not signed by a quorum of this roster")]
    UnprovedCheckpoint,
    #[error("nothing proves that seat {0} cheated")]
    UnprovedCheat(Seat),
    #[error("nothing proves that seat {0} raced")]
    UnprovedRacer(Seat),
    #[error("a ranking does not have every seat once")]
    BadRanking,
    #[error("its text is not the one that its evidence leads to")]
    OtherText,
}

impl Abandonment {
    /// Signs `account`, and what the rest shows. Nothing is checked.
    #[doc(hidden)]
    pub fn sign(
        account: Account,
        key: &SecretKey,
        log: &Log,
        certificate: Option<CheckpointCertificate>,
        proof: Option<Proof>,
        claims: Vec<Claim>,
    ) -> Abandonment {
        let abandonment =
            Abandoned::of(account, log, certificate.as_ref(), proof.as_ref(), &claims)
                .text(PROTOCOL_VERSION, &claims);
        let (signature, log) = (key.sign(abandonment.as_bytes()), log.entries().to_vec());
        Abandonment { abandonment, signature, log, certificate, proof, claims, old: None }
    }

    /// Reads the file, of any [readable](crate::READABLE_PROTOCOLS) version.
    pub fn from_json(text: &str) -> Result<Abandonment, MalformedAbandonment> {
        let file = serde_json::from_str(text).map_err(Unread::Json);
        file.and_then(Abandonment::read).map_err(MalformedAbandonment)
    }

    fn read(file: File<Value, Value, Value, Value>) -> Result<Abandonment, Unread> {
        let File { abandonment, signature, log, certificate, proof, claims } = file;
        let rest = Value::Array(vec![log, certificate.into(), proof.into(), claims.into()]);
        let (mut log, mut certificate, mut proof, mut claims, mut old) = Default::default();
        match Reader::of_text(&abandonment)? {
            Reader::Live(_) => (log, certificate, proof, claims) = serde_json::from_value(rest)?,
            Reader::Frozen(version) => {
                let (log, certificate, proof, claims) = serde_json::from_value(rest)?;
                old = Some(Box::new(Evidence { version, log, certificate, proof, claims }));
            }
        }
        Ok(Abandonment { abandonment, signature, log, certificate, proof, claims, old })
    }

    /// What its log and its claims show beside its text.
    pub fn particulars(&self, roster: &Roster) -> Particulars {
        let Some(it) = &self.old else {
            return Particulars::of(&self.log, &self.claims, roster.seats());
        };
        let roster = old::roster(roster);
        it.follow(&roster).map(|log| Particulars::of_old(&log, &it.claims)).unwrap_or_default()
    }

    /// The version of the protocol that its race was run by, and by whose rules it is checked.
    pub fn protocol(&self) -> u32 {
        let live = || Reader::live_version(&self.abandonment);
        self.old.as_ref().map_or_else(live, |it| it.version as u32)
    }

    /// The file.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("a record always encodes") + "\n"
    }

    /// Checks everything, trusting only `roster`, and gives what is proved.
    pub fn verify(&self, roster: &Roster) -> Result<Abandoned, InvalidAbandonment> {
        #[derive(Deserialize)]
        struct Text {
            account: Account,
        }
        OtherProtocol::check(self.protocol(), roster)?;
        if let Some(evidence) = &self.old {
            let (signature, roster) = (self.signature.into(), old::roster(roster));
            return Ok(evidence.verify(&self.abandonment, &signature, &roster)?.into());
        }
        let account = serde_json::from_str(&self.abandonment).ok().map(|it: Text| it.account);
        let fits = |it: &Account| {
            (&*it.race, it.silent_ms.len()) == (roster.race(), roster.seats().len())
                && (it.in_touch - roster.seats()).is_empty()
        };
        let account = account.filter(fits).ok_or(InvalidAbandonment::BadAccount)?;
        if !roster.signed(account.seat, self.abandonment.as_bytes(), &self.signature) {
            return Err(InvalidAbandonment::BadSignature(account.seat));
        }
        let (log, context) = Log::follow(self.protocol(), &self.log, roster)
            .map_err(InvalidAbandonment::UnprovedRuling)?;
        let (certificate, proof) = (self.certificate.as_ref(), self.proof.as_ref());
        let proved = Abandoned::of(account, &log, certificate, proof, &self.claims);
        self.check_evidence(&proved, &log, &context)?;
        (proved.text(log.protocol(), &self.claims) == self.abandonment)
            .then_some(proved)
            .ok_or(InvalidAbandonment::OtherText)
    }

    fn check_evidence(
        &self,
        proved: &Abandoned,
        log: &Log,
        context: &SigningContext,
    ) -> Result<(), InvalidAbandonment> {
        let is_bad =
            |ranking| BadRanking::check("ranking", ranking, context.roster().seats()).is_err();
        let is_unproved = |&(at, claim): &(usize, &Claim)| {
            self.claims[..at].iter().any(|it| it.seat() == claim.seat())
                || !proved.admitted.contains(claim.seat())
                || !claim.verify(context)
        };
        if self.certificate.as_ref().is_some_and(|it| !it.verify(log, context)) {
            Err(InvalidAbandonment::UnprovedCheckpoint)
        } else if let Some((_, claim)) = self.claims.iter().enumerate().find(is_unproved) {
            Err(InvalidAbandonment::UnprovedRacer(claim.seat()))
        } else if let Some(proof) = self.proof.as_ref().filter(|it| !it.verify(context)) {
            Err(InvalidAbandonment::UnprovedCheat(proof.cheater()))
        } else if proved
            .standings
            .as_ref()
            .is_some_and(|it| !it.ranking.is_empty() && is_bad(&it.ranking))
            || matches!(&proved.ruled, Some(Outcome::Finished { ranking, .. }) if is_bad(ranking))
            || log.details().check_teams(context.roster().seats().len()).is_err()
            || !super::result::keeps_recorded_places(log)
        {
            Err(InvalidAbandonment::BadRanking)
        } else {
            Ok(())
        }
    }
}

impl Serialize for Abandonment {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let (abandonment, signature) = (self.abandonment.clone(), self.signature);
        if let Some(Evidence { log, certificate, proof, claims, .. }) = self.old.as_deref() {
            let (certificate, proof) = (certificate.as_ref(), proof.as_ref());
            let claims = claims.clone();
            return File { abandonment, signature, log, certificate, proof, claims }.serialize(out);
        }
        let (certificate, proof) = (self.certificate.as_ref(), self.proof.as_ref());
        let (log, claims) = (&self.log, self.claims.clone());
        File { abandonment, signature, log, certificate, proof, claims }.serialize(out)
    }
}

impl<'de> Deserialize<'de> for Abandonment {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Abandonment, D::Error> {
        Abandonment::read(File::deserialize(from)?).map_err(D::Error::custom)
    }
}

/// A set of seats as a list of their numbers.
mod listed {
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::{Seat, Seats};

    pub fn is_empty(seats: &Seats) -> bool {
        seats.is_empty()
    }

    pub fn serialize<S: Serializer>(seats: &Seats, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(*seats)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Seats, D::Error> {
        Vec::<Seat>::deserialize(from).map(Seats::from_iter)
    }
}

#[cfg(test)]
mod tests;
