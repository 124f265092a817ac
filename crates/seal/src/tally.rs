//! The leader's count of the votes of one round and phase.

use std::collections::BTreeMap;

use inquest_check::seal::{Certificate, Vote};
use inquest_roster::{Hash, NodeId, Rosters, Signed};

pub(crate) struct Tally {
    proposed: Hash,
    first_votes: BTreeMap<NodeId, Signed<Vote>>,
    /// Votes for the proposal. Signatures are checked in a batch, once they would make a quorum.
    genuine: Vec<Signed<Vote>>,
    unchecked: Vec<Signed<Vote>>,
}

pub(crate) enum Tallied {
    Nothing,
    /// Given once.
    Quorum(Certificate),
    /// Their signatures are not checked.
    Twice(Box<[Signed<Vote>; 2]>),
}

impl Tally {
    pub fn new(proposed: Hash) -> Self {
        Self { proposed, first_votes: BTreeMap::new(), genuine: Vec::new(), unchecked: Vec::new() }
    }

    /// Takes a vote of this round and phase that came from its signer.
    pub fn add(&mut self, vote: Signed<Vote>, quorum: usize, rosters: &Rosters) -> Tallied {
        let Vote { round, header, .. } = vote.body;
        let first = self.first_votes.get(&vote.signer);
        if let Some(first) = first.filter(|first| first.body.conflicts_with(&vote.body)) {
            return Tallied::Twice(Box::new([first.clone(), vote]));
        }
        if first.is_some() {
            return Tallied::Nothing;
        }
        self.first_votes.insert(vote.signer, vote.clone());
        if header != self.proposed || self.genuine.len() >= quorum {
            return Tallied::Nothing;
        }
        self.unchecked.push(vote);
        if self.genuine.len() + self.unchecked.len() < quorum {
            return Tallied::Nothing;
        }
        if Signed::verify_all(&self.unchecked, rosters).is_err() {
            self.unchecked
                .retain(|vote| vote.verify(rosters).is_ok() || vote.is_by_later_key(rosters));
        }
        self.genuine.append(&mut self.unchecked);
        match self.genuine.len() >= quorum {
            true => Tallied::Quorum(Certificate::of(round, self.genuine.iter().cloned())),
            false => Tallied::Nothing,
        }
    }
}
