//! What the liar can say of its sends when it is questioned.

use inquest_check::{AttestedFact, Told};
use inquest_find::Reply;
use inquest_roster::Signer;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Attestations {
    None,
    NothingSent,
    NoNews,
    AllAcknowledged,
}

impl Attestations {
    pub const ALL: [(Self, &str); 4] = [
        (Self::None, "leaves questions to its witnesses"),
        (Self::NothingSent, "attests that it sent nothing"),
        (Self::NoNews, "attests that it sent nothing new"),
        (Self::AllAcknowledged, "attests that all was acknowledged at once"),
    ];

    pub fn edit(self, signer: &Signer, mut reply: Reply) -> Option<Reply> {
        if let Some(signed) = &mut reply.attestation {
            signed.body.facts.iter_mut().for_each(|(_, fact)| self.edit_remark(fact));
            *signed = signer.sign(signed.body.clone());
        }
        (self != Self::None).then_some(reply)
    }

    fn edit_remark(self, fact: &mut AttestedFact) {
        match (self, fact) {
            (Self::NothingSent, AttestedFact::Told(told)) => {
                *told = Told { alive: told.alive.clone(), ..Told::default() }
            }
            (Self::NoNews, AttestedFact::Told(told)) => told.later.clear(),
            (Self::AllAcknowledged, AttestedFact::Told(told)) => {
                told.later.iter_mut().for_each(|send| send.acked = Some((0, send.time)))
            }
            (_, AttestedFact::Quiet(is_quiet)) => *is_quiet = self != Self::AllAcknowledged,
            (_, AttestedFact::Covering(places)) => places.clear(),
            (Self::None, _) => {}
        }
    }
}
