//! Records of abandonment.

use serde::{Deserialize, Serialize};

use crate::log::{Amendment, Checkpoint, Entry, Log, Outcome, Standings};
use crate::run::{Claim, Proof};
use crate::signing::{Certificate, Kind, quorum};
use crate::{Frame, Roster, Seat, Seats, Signature, Version};

/// Each signature comes with the height of its signer's log.
pub type CheckpointCertificate = Certificate<Checkpoint, (u32, Signature)>;

/// What a record has besides its text and the signature on that.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    pub version: Version,
    pub log: Vec<Entry>,
    pub certificate: Option<CheckpointCertificate>,
    pub proof: Option<Proof>,
    /// Version 3 had none. The text names their seats, but nothing more of them.
    pub claims: Vec<Claim>,
}

/// What a record proves. This is the text that was signed.
#[derive(Serialize)]
pub struct Abandoned {
    #[serde(skip_serializing_if = "Option::is_none")]
    protocol: Option<u32>,
    pub starters: Vec<Seat>,
    pub admitted: Vec<Seat>,
    pub rulings: u32,
    pub removed: Vec<Seat>,
    pub standings: Option<Standings>,
    pub certifiers: Vec<Seat>,
    pub ruled: Option<Outcome>,
    pub cheater: Option<Seat>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub racers: Vec<Seat>,
    pub account: Account,
}

/// One seat's word.
#[derive(Serialize, Deserialize)]
pub struct Account {
    pub race: String,
    pub seat: Seat,
    pub left: bool,
    pub frame: Frame,
    pub in_touch: Vec<Seat>,
    pub silent_ms: Vec<Option<u64>>,
    /// Never, in version 3.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub dropped_out: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Invalid {
    BadAccount,
    BadSignature(Seat),
    UnprovedRuling(usize),
    UnprovedCheckpoint,
    UnprovedCheat(Seat),
    UnprovedRacer(Seat),
    BadRanking,
    OtherText,
}

impl Evidence {
    pub fn follow<'a>(&'a self, roster: &'a Roster) -> Result<Log<'a>, Invalid> {
        Log::follow(self.version, &self.log, roster).map_err(Invalid::UnprovedRuling)
    }

    pub fn verify(
        &self,
        text: &str,
        signature: &Signature,
        roster: &Roster,
    ) -> Result<Abandoned, Invalid> {
        let account = self.account(text, roster).ok_or(Invalid::BadAccount)?;
        if !roster.signed(account.seat, text.as_bytes(), signature) {
            return Err(Invalid::BadSignature(account.seat));
        }
        let log = self.follow(roster)?;
        let proved = self.proved(account, &log);
        let standings = proved.standings.as_ref().map(|it| &it.ranking[..]);
        let rankings = [standings.filter(|it| !it.is_empty()), log.finish().map(|it| it.0)];
        let is_unproved = |&(at, claim): &(usize, &Claim)| {
            let (seat, _) = claim.stream();
            self.version == Version::V3
                || self.claims[..at].iter().any(|it| it.stream().0 == seat)
                || !proved.admitted.contains(&seat)
                || !claim.verify(&log)
        };
        if self.certificate.as_ref().is_some_and(|it| !is_certified(it, &log)) {
            Err(Invalid::UnprovedCheckpoint)
        } else if let Some((_, claim)) = self.claims.iter().enumerate().find(is_unproved) {
            Err(Invalid::UnprovedRacer(claim.stream().0))
        } else if let Some(proof) = self.proof.as_ref().filter(|it| !it.verify(&log)) {
            Err(Invalid::UnprovedCheat(proof.cheater()))
        } else if !rankings.into_iter().flatten().all(|it| roster.seats().are_ranked_by(it))
            || !log.keeps_recorded_places()
        {
            Err(Invalid::BadRanking)
        } else if serde_json::to_string(&proved).expect("plain values always encode") != text {
            Err(Invalid::OtherText)
        } else {
            Ok(proved)
        }
    }

    fn account(&self, text: &str, roster: &Roster) -> Option<Account> {
        #[derive(Deserialize)]
        struct Within {
            account: Account,
        }
        let Within { account } = serde_json::from_str(text).ok()?;
        let in_touch = Seats::from_iter(account.in_touch.iter().copied());
        let fits = (&account.race, account.silent_ms.len()) == (&roster.race, roster.keys.len())
            && roster.seats().contains(account.seat)
            && (in_touch - roster.seats()).is_empty()
            && (self.version > Version::V3 || !account.dropped_out);
        fits.then(|| Account { in_touch: in_touch.iter().collect(), ..account })
    }

    fn proved(&self, account: Account, log: &Log) -> Abandoned {
        let certificate = self.certificate.as_ref();
        let standings = |it: &Checkpoint| Standings {
            frame: it.frame,
            hash: it.state,
            ranking: it.standings.into_iter().flatten().collect(),
        };
        Abandoned {
            protocol: self.version.named(),
            starters: log.starters.iter().collect(),
            admitted: Seats::ALL.iter().filter(|&seat| !log.terms[seat].is_empty()).collect(),
            rulings: log.height(),
            removed: log.removed(),
            standings: certificate.map(|it| standings(&it.body)),
            certifiers: certificate.map_or(Seats::NONE, Certificate::signers).iter().collect(),
            ruled: log.end.map(|(outcome, _)| outcome.clone()),
            cheater: self.proof.as_ref().map(Proof::cheater),
            racers: Seats::from_iter(self.claims.iter().map(|it| it.stream().0)).iter().collect(),
            account,
        }
    }
}

/// Whether, at some height after every strike that bears on it, a quorum voted who all knew the log that far.
fn is_certified(certificate: &CheckpointCertificate, log: &Log) -> bool {
    let Certificate { body, signatures } = certificate;
    let bears = |it: &&(Frame, Amendment, u32)| {
        it.0 < body.frame && matches!(it.1, Amendment::Strike(out) if !out.is_empty())
    };
    let least = log.amendments.iter().rfind(bears).map_or(0, |it| it.2);
    let has_quorum = |height: u32| {
        let aware = signatures.iter().filter(|(_, (knew, _))| *knew >= height).map(|it| it.0);
        let members = log.members_at(height);
        (Seats::from_iter(aware) & members).len() >= quorum(members.len())
    };
    let is_signed = |(seat, (knew, by)): &(Seat, (u32, Signature))| {
        log.context.check((Kind::CheckpointVote, log.start()), *seat, &(body, knew), by)
    };
    certificate.signers().len() == signatures.len()
        && signatures
            .iter()
            .any(|&(_, (knew, _))| knew >= least && has_quorum(knew.min(log.height())))
        && signatures.iter().all(is_signed)
}
