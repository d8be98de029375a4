//! The types that the driver asks for. Signatures are left out: the driver never checks them.
use std::fmt;
use types::{NilOrVal, Round, SignedExtension, VoteType};

/// Stands for a seat, a height and a ruling alike.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Id(pub u64);
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ctx;
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Members(pub Vec<Id>);
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proposal {
    pub round: Round,
    pub value: Id,
    pub polka_round: Round,
    pub from: Id,
}
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    pub kind: VoteType,
    pub round: Round,
    pub value: NilOrVal<Id>,
    pub from: Id,
}
pub const HEIGHT: Id = Id(0);

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}
impl types::Address for Id {}
impl types::Height for Id {
    const ZERO: Id = Id(0);
    const INITIAL: Id = Id(0);
    fn increment_by(&self, n: u64) -> Id {
        Id(self.0 + n)
    }
    fn decrement_by(&self, n: u64) -> Option<Id> {
        self.0.checked_sub(n).map(Id)
    }
    fn as_u64(&self) -> u64 {
        self.0
    }
}
impl types::Value for Id {
    type Id = Id;
    fn id(&self) -> Id {
        *self
    }
}
impl types::ProposalPart<Ctx> for Id {
    fn is_first(&self) -> bool {
        true
    }
    fn is_last(&self) -> bool {
        true
    }
}
impl types::Validator<Ctx> for Id {
    fn address(&self) -> &Id {
        self
    }
    fn public_key(&self) -> &() {
        &()
    }
    fn voting_power(&self) -> u64 {
        1
    }
}
impl types::ValidatorSet<Ctx> for Members {
    fn count(&self) -> usize {
        self.0.len()
    }
    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }
    fn get_by_address(&self, address: &Id) -> Option<&Id> {
        self.0.iter().find(|id| *id == address)
    }
    fn get_by_index(&self, index: usize) -> Option<&Id> {
        self.0.get(index)
    }
}
impl types::Proposal<Ctx> for Proposal {
    fn height(&self) -> Id {
        HEIGHT
    }
    fn round(&self) -> Round {
        self.round
    }
    fn value(&self) -> &Id {
        &self.value
    }
    fn take_value(self) -> Id {
        self.value
    }
    fn pol_round(&self) -> Round {
        self.polka_round
    }
    fn validator_address(&self) -> &Id {
        &self.from
    }
}
impl types::Vote<Ctx> for Vote {
    fn height(&self) -> Id {
        HEIGHT
    }
    fn round(&self) -> Round {
        self.round
    }
    fn value(&self) -> &NilOrVal<Id> {
        &self.value
    }
    fn take_value(self) -> NilOrVal<Id> {
        self.value
    }
    fn vote_type(&self) -> VoteType {
        self.kind
    }
    fn validator_address(&self) -> &Id {
        &self.from
    }
    fn extension(&self) -> Option<&SignedExtension<Ctx>> {
        None
    }
    fn take_extension(&mut self) -> Option<SignedExtension<Ctx>> {
        None
    }
    fn extend(self, _: SignedExtension<Ctx>) -> Vote {
        self
    }
}
impl types::SigningScheme for Ctx {
    type DecodingError = String;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();
    fn decode_signature(_: &[u8]) -> Result<(), String> {
        Ok(())
    }
    fn encode_signature(_: &()) -> Vec<u8> {
        Vec::new()
    }
    fn decode_public_key(_: &[u8]) -> Result<(), String> {
        Ok(())
    }
    fn encode_public_key(_: &()) -> Vec<u8> {
        Vec::new()
    }
}
impl types::Context for Ctx {
    type Address = Id;
    type Height = Id;
    type ProposalPart = Id;
    type Proposal = Proposal;
    type Validator = Id;
    type ValidatorSet = Members;
    type Timeouts = types::LinearTimeouts;
    type Value = Id;
    type Vote = Vote;
    type Extension = ();
    type SigningScheme = Ctx;
    fn select_proposer<'a>(&self, members: &'a Members, _: Id, round: Round) -> &'a Id {
        &members.0[round.as_i64() as usize % members.0.len()]
    }
    fn new_proposal(
        &self,
        _: Id,
        round: Round,
        value: Id,
        polka_round: Round,
        from: Id,
    ) -> Proposal {
        Proposal { round, value, polka_round, from }
    }
    fn new_prevote(&self, _: Id, round: Round, value: NilOrVal<Id>, from: Id) -> Vote {
        Vote { kind: VoteType::Prevote, round, value, from }
    }
    fn new_precommit(&self, _: Id, round: Round, value: NilOrVal<Id>, from: Id) -> Vote {
        Vote { kind: VoteType::Precommit, round, value, from }
    }
}
