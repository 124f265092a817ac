//! What must hold in every run, whatever fails.

use std::collections::BTreeMap;
use std::sync::Arc;

use inquest_check::seal::{Phase, Seal, Vote};
use inquest_roster::{Hash, NodeId, Time};
use inquest_seal::Message;

use super::machine::{Machine, Send};

#[derive(Default)]
pub struct Promises {
    /// Who has been seen to propose, until a test clears it.
    pub proposers: Vec<NodeId>,
    /// In bytes.
    pub largest_changes: usize,
    /// By height: the seal, and when a notary first sent anything after having it.
    pub seals: BTreeMap<u64, (Arc<Seal>, Time)>,
    /// Whether a test has taken the last tables from every notary, so that rows may start again from
    /// an earlier one.
    pub rows_may_go_back: bool,
    /// Whether a test lets notaries seal a second history, where they vote at the same heights again.
    pub votes_may_repeat: bool,
    pub has_repeated_vote: bool,
    votes: BTreeMap<(NodeId, u64, u32, Phase), Hash>,
}

impl Promises {
    pub fn latest(&self) -> &Seal {
        &self.seals.last_key_value().expect("a first seal").1.0
    }

    pub fn height(&self) -> u64 {
        self.seals.keys().last().copied().unwrap_or(0)
    }

    pub fn horizon(&self) -> Time {
        self.seals.values().last().map_or(Time(0), |(seal, _)| seal.header.horizon)
    }

    pub fn closed(&self, node: NodeId) -> Time {
        let row = self.seals.values().last().and_then(|(seal, _)| seal.table.row(node));
        row.map_or(Time(0), |row| row.head.body.closed)
    }

    /// The greatest height at which it has voted.
    pub fn last_vote(&self, notary: NodeId) -> u64 {
        self.votes.keys().filter(|it| it.0 == notary).map(|it| it.1).max().unwrap_or(0)
    }

    pub fn observe(&mut self, machine: &Machine, sends: &[Send]) {
        if let Some(seal) = machine.latest().filter(|_| machine.is_watched) {
            self.one_seal_for_each_height(
                seal,
                sends.first().map(|(at_us, ..)| Time(at_us / 1_000)),
            );
        }
        for (.., message) in sends.iter().filter(|_| machine.lie.is_none()) {
            match message {
                Message::Vote(vote) => self.no_second_vote(vote.signer, vote.body),
                Message::Propose(_) if self.proposers.last() != Some(&machine.node) => {
                    self.proposers.push(machine.node);
                }
                Message::Changes(bytes) => {
                    self.largest_changes = self.largest_changes.max(bytes.len())
                }
                // A leader's own vote shows only in its certificate.
                Message::Quorum(phase, quorum)
                    if quorum.votes.signers().any(|n| n == machine.node) =>
                {
                    let (height, header) = (quorum.header.height, quorum.header.hash());
                    let vote = Vote { height, round: quorum.votes.round, phase: *phase, header };
                    self.no_second_vote(machine.node, vote);
                }
                _ => {}
            }
        }
    }

    fn no_second_vote(&mut self, notary: NodeId, vote: Vote) {
        let first = self.votes.entry((notary, vote.height, vote.round, vote.phase));
        self.has_repeated_vote |= *first.or_insert(vote.header) != vote.header;
        assert!(
            self.votes_may_repeat || !self.has_repeated_vote,
            "{notary:?} voted twice: {vote:?}"
        );
    }

    fn one_seal_for_each_height(&mut self, seal: &Arc<Seal>, at: Option<Time>) {
        let height = seal.header.height;
        if let Some((known, _)) = self.seals.get(&height) {
            return assert_eq!(known.header, seal.header, "a fork");
        }
        if let Some((_, (earlier, _))) = self.seals.range(..height).last() {
            no_time_goes_back(earlier, seal);
            if !self.rows_may_go_back {
                no_row_goes_back(earlier, seal);
            }
        }
        self.seals.insert(height, (seal.clone(), at.unwrap_or(seal.header.time)));
    }
}

fn no_time_goes_back(earlier: &Seal, later: &Seal) {
    assert!(earlier.header.time < later.header.time);
    assert!(earlier.header.horizon <= later.header.horizon);
    assert!(later.header.horizon <= later.header.time);
    assert!(later.table.rows().all(|row| row.head.body.events != super::lie::FORGED));
}

fn no_row_goes_back(earlier: &Seal, later: &Seal) {
    for old in earlier.table.rows() {
        let new = later.table.row(old.head.signer).expect("a row stays");
        assert!(new.head == old.head || new.head.body.blocks > old.head.body.blocks);
        assert!(old.lost.iter().all(|loss| new.shows(loss)));
    }
}
