//! The records of abandonment of version 3.

use serde::{Deserialize, Serialize};

use super::log::{Amendment, Entry, Log, Outcome, Standings};
use super::run::Proof;
use super::{Certificate, Kind, quorum};
use crate::{Abandoned, BadRanking, Bytes, Frame, Hash, InvalidAbandonment, PerSeat, Roster};
use crate::{Seat, Seats, Signature};

/// What a record has besides its text and the signature on that.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Evidence {
    pub log: Vec<Entry>,
    /// Each signature comes with the height of its signer's log.
    pub certificate: Option<Certificate<Checkpoint, (u32, Signature)>>,
    pub proof: Option<Proof>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    frame: Frame,
    state: Hash,
    inputs: Bytes<16>,
    outline: Outline,
    standings: [Option<Seat>; 8],
    charged: PerSeat<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Outline {
    bytes: u32,
    state_bytes: u32,
    top: Hash,
}

/// What was signed.
#[derive(Serialize)]
struct Text {
    starters: Vec<Seat>,
    admitted: Vec<Seat>,
    rulings: u32,
    removed: Vec<Seat>,
    standings: Option<Standings>,
    certifiers: Vec<Seat>,
    ruled: Option<Outcome>,
    cheater: Option<Seat>,
    account: Account,
}

#[derive(Serialize, Deserialize)]
struct Account {
    race: String,
    seat: Seat,
    left: bool,
    frame: Frame,
    in_touch: Vec<Seat>,
    silent_ms: Vec<Option<u64>>,
}

impl Evidence {
    pub fn verify(
        &self,
        text: &str,
        signature: &Signature,
        roster: &Roster,
    ) -> Result<Abandoned, InvalidAbandonment> {
        let account = account(text, roster).ok_or(InvalidAbandonment::BadAccount)?;
        if !roster.signed(account.seat, text.as_bytes(), signature) {
            return Err(InvalidAbandonment::BadSignature(account.seat));
        }
        let log = Log::follow(&self.log, roster).map_err(InvalidAbandonment::UnprovedRuling)?;
        let proved = self.text(account, &log);
        let is_bad = |ranking| BadRanking::check("ranking", ranking, roster.seats()).is_err();
        let standings = proved.standings.as_ref().filter(|it| !it.ranking.is_empty());
        if self.certificate.as_ref().is_some_and(|it| !is_certified(it, &log)) {
            Err(InvalidAbandonment::UnprovedCheckpoint)
        } else if let Some(proof) = self.proof.as_ref().filter(|it| !it.verify(&log)) {
            Err(InvalidAbandonment::UnprovedCheat(proof.cheater()))
        } else if standings.is_some_and(|it| is_bad(&it.ranking))
            || matches!(&proved.ruled, Some(Outcome::Finished { ranking, .. }) if is_bad(ranking))
        {
            Err(InvalidAbandonment::BadRanking)
        } else if serde_json::to_string(&proved).expect("plain values always encode") != text {
            Err(InvalidAbandonment::OtherText)
        } else {
            Ok(proved.into())
        }
    }

    fn text(&self, account: Account, log: &Log) -> Text {
        let certificate = self.certificate.as_ref();
        let standings = |it: &Checkpoint| Standings {
            frame: it.frame,
            hash: it.state,
            ranking: it.standings.into_iter().flatten().collect(),
        };
        Text {
            starters: log.starters.iter().collect(),
            admitted: Seats::ALL.iter().filter(|&seat| !log.lives[seat].is_empty()).collect(),
            rulings: log.height(),
            removed: log.removed(),
            standings: certificate.map(|it| standings(&it.body)),
            certifiers: certificate.map_or(Seats::NONE, Certificate::signers).iter().collect(),
            ruled: log.end.map(|(outcome, _)| outcome.clone()),
            cheater: self.proof.as_ref().map(Proof::cheater),
            account,
        }
    }
}

fn account(text: &str, roster: &Roster) -> Option<Account> {
    #[derive(Deserialize)]
    struct Within {
        account: Account,
    }
    let Within { account } = serde_json::from_str(text).ok()?;
    let in_touch = Seats::from_iter(account.in_touch.iter().copied());
    let fits = (&*account.race, account.silent_ms.len()) == (roster.race(), roster.seats().len())
        && (in_touch - roster.seats()).is_empty();
    fits.then(|| Account { in_touch: in_touch.iter().collect(), ..account })
}

/// Whether, at some height after every strike that bears on it, a quorum voted who all knew the log that far.
fn is_certified(certificate: &Certificate<Checkpoint, (u32, Signature)>, log: &Log) -> bool {
    let Certificate { body, signatures } = certificate;
    let bears = |it: &&(Frame, Amendment, u32)| {
        it.0 < body.frame && matches!(it.1, Amendment::Strike(out) if !out.is_empty())
    };
    let least = log.amendments.iter().rfind(bears).map_or(0, |it| it.2);
    let has_quorum = |height: u32| {
        let aware = signatures.iter().filter(|(_, (knew, _))| *knew >= height).map(|it| it.0);
        let members = log.members[height as usize];
        (Seats::from_iter(aware) & members).len() >= quorum(members.len())
    };
    let is_signed = |(seat, (knew, by)): &(Seat, (u32, Signature))| {
        log.context.check(Kind::CheckpointVote, *seat, &(body, knew), by)
    };
    certificate.signers().len() == signatures.len()
        && signatures
            .iter()
            .any(|&(_, (knew, _))| knew >= least && has_quorum(knew.min(log.height())))
        && signatures.iter().all(is_signed)
}

impl From<Text> for Abandoned {
    fn from(text: Text) -> Abandoned {
        let Account { race, seat, left, frame, in_touch, silent_ms } = text.account;
        let in_touch = Seats::from_iter(in_touch);
        Abandoned {
            starters: Seats::from_iter(text.starters),
            admitted: Seats::from_iter(text.admitted),
            rulings: text.rulings,
            removed: text.removed,
            standings: text.standings.map(Into::into),
            certifiers: Seats::from_iter(text.certifiers),
            ruled: text.ruled.map(Into::into),
            cheater: text.cheater,
            racers: Seats::NONE,
            account: crate::Account {
                race,
                seat,
                left,
                frame,
                in_touch,
                silent_ms,
                dropped_out: false,
            },
        }
    }
}
