//! Which votes a notary may cast in a round, as decided by Malachite's Tendermint driver.
//!
//! The driver holds the rules that keep two seals from one height: when to prevote under a lock,
//! and when to precommit. It sees header hashes and certificates that are already checked. Nil
//! votes are never sent; a [`Message::Wish`](crate::Message::Wish) ends a round instead.

mod context;

use inquest_check::seal::{Certificate, Phase};
use inquest_roster::{Hash, NodeId};
use malachite_driver::{Driver, Input, Output, ThresholdParams};
use malachite_types::{
    NilOrVal, PolkaCertificate, PolkaSignature, Round, SignedMessage, ThresholdParam, Timeout,
    Validity, VoteType,
};

use self::context::{Height, Notaries, Offer, Sealing, Seat, Value};
use crate::committee::Committee;
use crate::{Proposal, Quorum};

pub(crate) struct Tendermint {
    driver: Driver<Sealing>,
    leader: Seat,
}

/// A vote for the round's proposal, or against it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cast {
    For(Phase, Hash),
    Nil,
}

impl Tendermint {
    /// A driver at the start of `round`, holding `lock` if that is from an earlier round.
    pub fn enter(committee: &Committee, me: NodeId, round: u32, lock: Option<&Quorum>) -> Self {
        let notaries = Notaries(committee.notaries.iter().copied().map(Seat).collect());
        // A threshold is met by more than that share.
        let quorum =
            ThresholdParam::new(committee.quorum as u64 - 1, committee.notaries.len() as u64);
        let thresholds = ThresholdParams { quorum, ..ThresholdParams::default() };
        let driver = Driver::new(Sealing, Height, notaries, Seat(me), thresholds);
        // The driver wants a proposer with a seat. The true one has been checked already.
        let mut this = Self { driver, leader: Seat(committee.notaries[0]) };
        if let Some(Quorum { header, votes }) = lock.filter(|lock| lock.votes.round < round) {
            // Replays the round of the lock. Its votes were cast then, or not at all.
            let (earlier, hash) = (Round::new(votes.round), header.hash());
            this.feed(Input::NewRound(Height, earlier, this.leader));
            this.offer(hash, Round::Nil);
            this.prevotes(hash, votes);
            this.feed(Input::TimeoutElapsed(Timeout::precommit(earlier)));
        }
        this.feed(Input::NewRound(Height, Round::new(round), this.leader));
        this
    }

    /// Takes a valid proposal. One that this notary `objects` to can still win its precommit.
    pub fn proposal(&mut self, proposal: &Proposal, objects: bool) -> Vec<Cast> {
        let hash = proposal.header.hash();
        let mut casts = Vec::new();
        if objects {
            casts = self.feed(Input::TimeoutElapsed(Timeout::propose(self.driver.round())));
        }
        if let Some(prevotes) = &proposal.prevotes {
            casts.extend(self.prevotes(hash, prevotes));
        }
        casts.extend(self.offer(hash, proposal.prevotes.as_ref().map(|votes| votes.round).into()));
        casts
    }

    /// Takes a quorum of prevotes for the header with this hash.
    pub fn prevotes(&mut self, hash: Hash, votes: &Certificate) -> Vec<Cast> {
        let signatures = votes.signers().map(|signer| PolkaSignature::new(Seat(signer), ()));
        self.feed(Input::PolkaCertificate(PolkaCertificate {
            height: Height,
            round: Round::new(votes.round),
            value_id: hash,
            polka_signatures: signatures.collect(),
        }))
    }

    fn offer(&mut self, hash: Hash, prevoted: Round) -> Vec<Cast> {
        let (round, leader) = (self.driver.round(), self.leader);
        let offer = Offer { round, value: Value(hash), prevoted, leader };
        self.feed(Input::Proposal(SignedMessage::new(offer, ()), Validity::Valid))
    }

    fn feed(&mut self, input: Input<Sealing>) -> Vec<Cast> {
        let outputs = self.driver.process(input).expect("one height, with a seated leader");
        let casts = outputs.into_iter().filter_map(|output| match output {
            Output::Vote(ballot) => Some(match (ballot.kind, ballot.value) {
                (VoteType::Prevote, NilOrVal::Val(hash)) => Cast::For(Phase::Prevote, hash),
                (VoteType::Precommit, NilOrVal::Val(hash)) => Cast::For(Phase::Precommit, hash),
                (_, NilOrVal::Nil) => Cast::Nil,
            }),
            _ => None,
        });
        casts.collect()
    }
}

#[cfg(test)]
mod tests {
    use inquest_check::seal::Header;
    use inquest_roster::{Member, Roster, Rosters, SecretKey, Standing, Timing};

    use super::*;
    use crate::ledger::Tip;

    /// The prevote in round 5 under a lock on header 1 from round 2.
    fn prevote(proposed: u64, prevoted_in: Option<u32>, objects: bool) -> bool {
        let key = SecretKey::from_seed([1; 32]);
        let (name, address) = ("r-0".into(), "host:1".into());
        let nodes =
            [Member { name, key: key.public(), address, standing: Standing::Active }].into();
        let (operators, program, timing) = (Vec::new(), String::new(), Timing::default());
        let rosters =
            Rosters::found(&key, Roster { version: 0, nodes, operators, program, timing }).unwrap();
        let tip = Tip::genesis(&rosters);
        let header = |height| Header { height, ..tip.header().clone() };
        let votes = |round| Certificate {
            round,
            signatures: vec![(NodeId(0), Default::default(), Default::default())],
        };
        let lock = Quorum { header: header(1), votes: votes(2) };
        let committee = Committee::after(tip.seal(), rosters.latest(), rosters.duties());
        let proposal =
            Proposal { round: 5, header: header(proposed), prevotes: prevoted_in.map(votes) };
        let casts =
            Tendermint::enter(&committee, NodeId(0), 5, Some(&lock)).proposal(&proposal, objects);
        assert_eq!(casts.len(), 1);
        casts[0] == Cast::For(Phase::Prevote, proposal.header.hash())
    }

    #[test]
    fn a_lock_yields_only_to_prevotes_of_a_later_round() {
        assert!(
            prevote(1, Some(2), false) && prevote(1, Some(1), false) && prevote(1, None, false)
        );
        assert!(!prevote(2, None, false) && !prevote(2, Some(1), false));
        assert!(prevote(2, Some(3), false));
        assert!(!prevote(1, None, true));
    }
}
