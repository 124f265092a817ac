//! Bad notaries, made by filtering what a correct one hears and says.

use inquest_check::seal::{Phase, Vote};
use inquest_roster::{Hash, NodeId, Signer, Time};
use inquest_seal::Message;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    Silent,
    NeverProposes,
    VotesTwice,
    /// Ignores the heads of every third node, as leader and as their notary.
    LeavesOutHeads,
    /// The same, but takes each head that a notary complains about.
    Dawdles,
    /// Votes, and passes on nothing that others need.
    HoldsBack,
    /// As leader, never tells of the precommits that it has collected.
    NeverFinishes,
    /// Takes every other clock to say what its own does.
    ReadsOnlyOwnClock,
    /// See [`Fleet::add_twin`](super::Fleet::add_twin). It also ignores the locks of others.
    Twin,
}

impl Lie {
    pub const FILTERS: [Self; 7] = [
        Self::Silent,
        Self::NeverProposes,
        Self::VotesTwice,
        Self::LeavesOutHeads,
        Self::Dawdles,
        Self::HoldsBack,
        Self::NeverFinishes,
    ];

    pub fn hears(self, message: &mut Message, own_clock: Time) -> bool {
        if let (Self::ReadsOnlyOwnClock, Message::Standing(standing)) = (self, &mut *message) {
            standing.clock = own_clock;
        }
        let shunned = |report: &inquest_seal::Report| report.head.signer.0.is_multiple_of(3);
        match (self, message) {
            (Self::LeavesOutHeads, Message::Overlooked(report)) => !shunned(report),
            (Self::LeavesOutHeads | Self::Dawdles, Message::Report(report)) => !shunned(report),
            (Self::LeavesOutHeads | Self::Dawdles, Message::Forward(all)) => {
                !all.iter().any(|one| shunned(one))
            }
            (Self::NeverFinishes, Message::Vote(vote)) => vote.body.phase == Phase::Prevote,
            (Self::Twin, Message::Quorum(phase, _)) => *phase == Phase::Precommit,
            (Self::Twin, Message::Propose(proposal)) => proposal.prevotes.is_none(),
            _ => true,
        }
    }

    pub fn tells(self, sends: Vec<(NodeId, Message)>, signer: &Signer) -> Vec<(NodeId, Message)> {
        let mut told = Vec::new();
        for (to, message) in sends {
            match (self, &message) {
                (Self::Silent, _) | (Self::NeverProposes, Message::Propose(_)) => continue,
                (Self::HoldsBack, Message::Vote(_) | Message::Propose(_) | Message::Row(_)) => {}
                (Self::HoldsBack, _) => continue,
                (Self::VotesTwice, Message::Vote(vote)) => {
                    let other = Vote { header: Hash::default(), ..vote.body };
                    told.push((to, Message::Vote(signer.sign(other))));
                }
                _ => {}
            }
            told.push((to, message));
        }
        told
    }
}
