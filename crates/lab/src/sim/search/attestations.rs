//! What the liar can say of its sends when it is questioned.

use inquest_check::{Remark, Told};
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
        if let Some(signed) = &mut reply.word {
            signed.body.remarks.iter_mut().for_each(|(_, remark)| self.edit_remark(remark));
            *signed = signer.sign(signed.body.clone());
        }
        (self != Self::None).then_some(reply)
    }

    fn edit_remark(self, remark: &mut Remark) {
        match (self, remark) {
            (Self::NothingSent, Remark::Told(told)) => {
                *told = Told { alive: told.alive.clone(), ..Told::default() }
            }
            (Self::NoNews, Remark::Told(told)) => told.later.clear(),
            (Self::AllAcknowledged, Remark::Told(told)) => {
                told.later.iter_mut().for_each(|send| send.acked = Some((0, send.time)))
            }
            (_, Remark::Quiet(is_quiet)) => *is_quiet = self != Self::AllAcknowledged,
            (_, Remark::Covering(places)) => places.clear(),
            (Self::None, _) => {}
        }
    }
}
