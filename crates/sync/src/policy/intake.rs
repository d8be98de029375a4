//! What to make of something that another peer has sent: is it news, and is it signed?
//!
//! A signature is costly to check, so that is asked last.

use super::{Facts, proposals};
use crate::consensus::Consensus;
use crate::finish::Finish;
use crate::network::gossip::{Slot, Topic};
use crate::protocol::agreement::Ballot;
use crate::protocol::checkpoint::CheckpointCertificate;
use crate::protocol::join_request::JoinRequest;
use crate::protocol::log::Vote;
use crate::protocol::mark::Term;
use crate::protocol::message::Message;
use crate::protocol::proof::Proof;
use crate::protocol::ruling::{Docket, Height, Ruling};
use crate::protocol::run::Claim;
use crate::protocol::seals::{Complaint, Seal};
use crate::protocol::signing::{Certificate, Signed, SigningContext};
use crate::protocol::stream::Fit;
use crate::tuning::MOST_AHEAD;
use crate::{Frame, Seat};

/// What a claim would add, if its signature turns out to be good.
pub enum Worth {
    /// It is not even looked at.
    Nothing,
    /// It has no cell to add, but when it came may tell of its signer's clock.
    Timing,
    /// Its run is the stream's newest, and has been checked. Only its chain link can be new.
    ChainLink,
    Cells,
    Proof(Box<Proof>),
}

/// Why a message is not taken in.
pub enum Declined {
    /// Known or outdated: the sender need not try again.
    Stale,
    /// It can't be judged yet.
    Early,
}

pub fn weigh_claim(facts: &Facts, claim: &Claim) -> Worth {
    let (seat, term, streams) = (claim.seat(), claim.term(), facts.streams());
    let Some(stream) = streams.get(seat, term) else { return Worth::Nothing };
    let ahead = claim.last() - facts.history().frame().max(streams.needed_from());
    if facts.finish.ending().is_some() || !claim.is_well_formed() || ahead > MOST_AHEAD {
        return Worth::Nothing;
    }
    if stream.newest().is_some_and(|newest| newest.run == claim.run) {
        return Worth::ChainLink;
    }
    // A mark that vouches for a term is early until the log has that term. So the roll never
    // waits for a stream that doesn't exist.
    let exists = |(seat, term)| facts.lineup().term(seat, term).is_some();
    let known = claim.run.body.marks.iter().all(|span| span.value.ready.iter().all(exists));
    match stream.fit(claim) {
        Fit::Extends if known && term == streams.followed_term(seat) => Worth::Cells,
        Fit::Extends | Fit::Useless => Worth::Timing,
        Fit::Contradicts(_) if facts.inputs.proofs()[seat].is_some() => Worth::Nothing,
        Fit::Contradicts(earlier) => {
            Worth::Proof(Proof::Inputs(earlier.clone(), claim.clone()).into())
        }
    }
}

/// How far `juror` reports holding this peer's stream. That is as good as a verdict only once every
/// mark that the juror had signed by then is here: its later ones will say "had".
pub fn acknowledgement(facts: &Facts, juror: Seat) -> Option<Frame> {
    let (link, term) = facts.network.links().get(juror).zip(facts.history().roll().term(juror))?;
    let report = link.report()?;
    // Marks beyond this peer's seal are here, but may not be read.
    let is_good = !facts.seals().is_condemned(juror, term)
        && link.is_life(facts.lineup().term(juror, term)?.life)
        && report.holds(juror, term)? <= facts.streams().get(juror, term)?.held();
    report.holds(facts.me, facts.inputs.own()?.term).filter(|_| is_good)
}

/// Whether this peer is looking for a snapshot, and can judge this offer of one.
pub fn heeds_offer(facts: &Facts, offer: Option<&CheckpointCertificate>) -> bool {
    // Whether a certificate has a quorum depends on the log, of which more may be to come.
    let can_judge = facts.log().started() && offer.is_none_or(|it| it.has_quorum(facts.log()));
    facts.recovery.is_needed() && can_judge
}

/// The slot of the gossip that a message would take.
pub fn slot(facts: &Facts, message: &Message) -> Result<Slot, Declined> {
    let (me, members, seals) = (facts.me, facts.lineup().members(), facts.seals());
    match message {
        Message::JoinRequest(request) => join_request_slot(facts, request),
        Message::Vote(Signed { seat, body, .. }) => vote_slot(facts, *seat, body),
        Message::Polka(Certificate { body, .. }) => {
            at_height(facts, body.height)?;
            let is_known = facts.consensus.instance().agreement().has_polka_in(body.round);
            news(!is_known, Topic::Polka(body.height), me)
        }
        _ if !facts.log().started() => Err(Declined::Early),
        Message::Complaint(Signed { seat: by, body, .. }) => {
            uncut(facts, body.seat, body.term, body.docket)?;
            early_if(is_premature(facts, body.checkpoint))?;
            let interval = facts.history().rules().interval;
            let fits = members.contains(*by) && body.checkpoint.0 % interval == 0;
            let recent = body.checkpoint >= facts.checkpoints.horizon() - interval;
            news(fits && recent && seals.is_news(*by, body), Topic::Complaint(body.seat), *by)
        }
        Message::Condemnation(complaints) => {
            let Complaint { seat, term, docket, .. } = complaints.body;
            uncut(facts, seat, term, docket)?;
            early_if(!facts.log().was_quorum(complaints.signers()))?;
            news(!seals.is_condemned(seat, term), Topic::Condemnation(seat, term), me)
        }
        &Message::Seal(Signed {
            seat: by, body: seal @ Seal { seat, term, docket, .. }, ..
        }) => {
            uncut(facts, seat, term, docket)?;
            early_if(!seals.is_condemned(seat, term))?;
            let second = seals.seal(by, seat, term).is_some();
            let is_news = members.contains(by) && seals.is_new_seal(by, &seal);
            news(is_news, Topic::Seal { seat, term, second }, by)
        }
        Message::Checkpoint(vote) => {
            let frame = vote.body.checkpoint.frame;
            early_if(is_premature(facts, frame))?;
            let place = facts.checkpoints.place(vote).ok_or(Declined::Stale)?;
            let regular = facts.history().rules().is_checkpoint(frame);
            Ok((Topic::Checkpoint { place, regular }, vote.seat))
        }
        Message::Proof(proof) => {
            news(facts.inputs.proofs()[proof.cheater()].is_none(), Topic::Proof, proof.cheater())
        }
        &Message::Endorsement(by, _) => {
            let draft = facts.finish.draft().ok_or(Declined::Early)?;
            news(members.contains(by) && draft.endorsements[by].is_none(), Topic::Endorsement, by)
        }
    }
}

pub fn is_signed(
    message: &Message,
    context: &SigningContext,
    consensus: &Consensus,
    finish: &Finish,
) -> bool {
    match message {
        Message::JoinRequest(request) => context.check(request),
        Message::Complaint(complaint) => context.check(complaint),
        Message::Condemnation(it) => context.check_quorum(it, it.signers(), 1),
        Message::Seal(seal) => context.check(seal),
        Message::Vote(vote) => match vote.body.ballot.value() {
            Some(Ruling::Admit(it)) if consensus.join_requests().latest(it.seat) != Some(it) => {
                context.check(it) && context.check(vote)
            }
            _ => context.check(vote),
        },
        Message::Polka(polka) => {
            matches!(polka.body.ballot, Ballot::Prevote(_))
                && consensus.log().is_quorum(polka, context)
        }
        Message::Checkpoint(vote) => context.check(vote),
        Message::Proof(proof) => proof.verify(context),
        Message::Endorsement(seat, signature) => finish
            .draft()
            .is_some_and(|draft| context.check_bytes(*seat, draft.statement.as_bytes(), signature)),
    }
}

fn news(is_news: bool, topic: Topic, seat: Seat) -> Result<Slot, Declined> {
    if is_news { Ok((topic, seat)) } else { Err(Declined::Stale) }
}

fn early_if(is_early: bool) -> Result<(), Declined> {
    if is_early { Err(Declined::Early) } else { Ok(()) }
}

/// Whether the race can't have come to `frame`. A liar could otherwise replace its messages without end.
fn is_premature(facts: &Facts, frame: Frame) -> bool {
    let due = facts.pacer.due();
    let reached = facts.reported_frame().map_or(due, |reported| reported.max(due));
    frame > reached + facts.history().rules().interval
}

fn uncut(facts: &Facts, seat: Seat, term: Term, docket: Docket) -> Result<(), Declined> {
    early_if(docket > facts.lineup().docket())?;
    let record = facts.lineup().term(seat, term).ok_or(Declined::Early)?;
    let is_open = record.cut.is_none() && facts.log().outcome().is_none();
    if is_open && docket == facts.lineup().docket() { Ok(()) } else { Err(Declined::Stale) }
}

fn at_height(facts: &Facts, height: Height) -> Result<(), Declined> {
    early_if(height > facts.log().height())?;
    let is_open = height == facts.log().height() && facts.log().outcome().is_none();
    if is_open { Ok(()) } else { Err(Declined::Stale) }
}

/// A request that doesn't fit is not kept: it could displace one that does before that is passed on.
fn join_request_slot(facts: &Facts, request: &Signed<JoinRequest>) -> Result<Slot, Declined> {
    let Signed { seat, body: JoinRequest { life, term, .. }, .. } = *request;
    early_if(usize::from(term) > facts.lineup().terms(seat).len())?;
    early_if(!facts.log().started() && !facts.identity.roster().may_start(seat, life))?;
    let is_news = facts.consensus.join_requests().is_news(seat, &request.body);
    news(is_news && proposals::fits(facts, request), Topic::JoinRequest, seat)
}

fn vote_slot(facts: &Facts, seat: Seat, vote: &Vote) -> Result<Slot, Declined> {
    let Vote { height, round, ref ballot } = *vote;
    at_height(facts, height)?;
    let topic = match ballot {
        Ballot::Prevote(_) => Topic::Prevote(height),
        Ballot::Precommit(_) => Topic::Precommit(height),
        Ballot::GiveUp => Topic::GiveUp(height),
    };
    let is_news = facts.consensus.instance().agreement().is_news(seat, round, ballot);
    news(is_news && !ballot.value().is_some_and(Ruling::is_padded), topic, seat)
}
