//! The types that Malachite is generic over. Signatures, heights and leaders are handled outside
//! the driver, so here they carry nothing.

use std::convert::Infallible;
use std::fmt;
use std::sync::Arc;

use inquest_roster::{Hash, NodeId};
use malachite_types::{self as malachite, NilOrVal, Round, SignedExtension, VoteType};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sealing;

/// A driver lives for one round of one height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Height;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seat(pub NodeId);

/// In ascending order.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notaries(pub Arc<[Seat]>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Value(pub Hash);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    pub round: Round,
    pub value: Value,
    pub prevoted: Round,
    pub leader: Seat,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ballot {
    pub round: Round,
    pub kind: VoteType,
    pub value: NilOrVal<Hash>,
    pub voter: Seat,
}

impl malachite::Context for Sealing {
    type Address = Seat;
    type Height = Height;
    type ProposalPart = Offer;
    type Proposal = Offer;
    type Validator = Seat;
    type ValidatorSet = Notaries;
    type Timeouts = malachite::LinearTimeouts;
    type Value = Value;
    type Vote = Ballot;
    type Extension = ();
    type SigningScheme = Self;

    /// The driver never asks: it is told the leader with each round.
    fn select_proposer<'a>(&self, notaries: &'a Notaries, _: Height, _: Round) -> &'a Seat {
        &notaries.0[0]
    }

    fn new_proposal(
        &self,
        _: Height,
        round: Round,
        value: Value,
        prevoted: Round,
        leader: Seat,
    ) -> Offer {
        Offer { round, value, prevoted, leader }
    }

    fn new_prevote(&self, _: Height, round: Round, value: NilOrVal<Hash>, voter: Seat) -> Ballot {
        Ballot { round, kind: VoteType::Prevote, value, voter }
    }

    fn new_precommit(&self, _: Height, round: Round, value: NilOrVal<Hash>, voter: Seat) -> Ballot {
        Ballot { round, kind: VoteType::Precommit, value, voter }
    }
}

impl malachite::SigningScheme for Sealing {
    type DecodingError = Infallible;
    type Signature = ();
    type PublicKey = ();
    type PrivateKey = ();

    fn decode_signature(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_signature((): &()) -> Vec<u8> {
        Vec::new()
    }

    fn decode_public_key(_: &[u8]) -> Result<(), Infallible> {
        Ok(())
    }

    fn encode_public_key((): &()) -> Vec<u8> {
        Vec::new()
    }
}

impl malachite::Height for Height {
    const ZERO: Self = Self;
    const INITIAL: Self = Self;

    fn increment_by(&self, _: u64) -> Self {
        Self
    }

    fn decrement_by(&self, _: u64) -> Option<Self> {
        None
    }

    fn as_u64(&self) -> u64 {
        0
    }
}

impl fmt::Display for Height {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("this height")
    }
}

impl malachite::Address for Seat {}

impl fmt::Display for Seat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{}", self.0.0)
    }
}

impl malachite::Validator<Sealing> for Seat {
    fn address(&self) -> &Seat {
        self
    }

    fn public_key(&self) -> &() {
        &()
    }

    fn voting_power(&self) -> u64 {
        1
    }
}

impl malachite::ValidatorSet<Sealing> for Notaries {
    fn count(&self) -> usize {
        self.0.len()
    }

    fn total_voting_power(&self) -> u64 {
        self.0.len() as u64
    }

    fn get_by_address(&self, seat: &Seat) -> Option<&Seat> {
        self.0.get(self.0.binary_search(seat).ok()?)
    }

    fn get_by_index(&self, index: usize) -> Option<&Seat> {
        self.0.get(index)
    }
}

impl malachite::Value for Value {
    type Id = Hash;

    fn id(&self) -> Hash {
        self.0
    }
}

impl malachite::Proposal<Sealing> for Offer {
    fn height(&self) -> Height {
        Height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &Value {
        &self.value
    }

    fn take_value(self) -> Value {
        self.value
    }

    fn pol_round(&self) -> Round {
        self.prevoted
    }

    fn validator_address(&self) -> &Seat {
        &self.leader
    }
}

impl malachite::ProposalPart<Sealing> for Offer {
    fn is_first(&self) -> bool {
        true
    }

    fn is_last(&self) -> bool {
        true
    }
}

impl malachite::Vote<Sealing> for Ballot {
    fn height(&self) -> Height {
        Height
    }

    fn round(&self) -> Round {
        self.round
    }

    fn value(&self) -> &NilOrVal<Hash> {
        &self.value
    }

    fn take_value(self) -> NilOrVal<Hash> {
        self.value
    }

    fn vote_type(&self) -> VoteType {
        self.kind
    }

    fn validator_address(&self) -> &Seat {
        &self.voter
    }

    fn extension(&self) -> Option<&SignedExtension<Sealing>> {
        None
    }

    fn take_extension(&mut self) -> Option<SignedExtension<Sealing>> {
        None
    }

    fn extend(self, _: SignedExtension<Sealing>) -> Self {
        self
    }
}
