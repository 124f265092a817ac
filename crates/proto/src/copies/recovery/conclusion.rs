//! Whether the incarnation before this one is known to have confirmed nothing that the log lacks.

use inquest_log::Head;
use inquest_roster::{Incarnation, NodeId, Signed};

/// It is known once two sound witnesses have run ever since they caught up with that incarnation.
/// Neither can then have been rolled back, and one of them is correct.
pub(crate) struct Conclusion {
    last: Signed<Head>,
    /// The sound witnesses that have not said so.
    unsure: Vec<NodeId>,
    sure: usize,
}

impl Conclusion {
    pub(super) fn new(last: Signed<Head>, sound: Vec<NodeId>) -> Self {
        Self { last, unsure: sound, sure: 0 }
    }

    /// Takes a [`CopyMessage::Unbroken`](crate::copies::CopyMessage::Unbroken).
    pub fn hear(&mut self, from: NodeId, followed: &[Incarnation]) {
        let has_followed = followed.contains(&self.last.incarnation);
        self.sure += self.unsure.extract_if(.., |&mut node| node == from && has_followed).count();
    }

    /// That incarnation and its number of blocks, once it is known.
    pub fn reached(&self) -> Option<(Incarnation, u64)> {
        (self.sure >= 2).then_some((self.last.incarnation, self.last.body.blocks))
    }
}
