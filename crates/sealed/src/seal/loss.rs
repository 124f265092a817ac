//! What a node has admitted that its log lacks. It is part of the node's row, so nobody can leave it out.

use inquest_roster::Time;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum LossKind {
    /// The node ran without writes that it had taken.
    Writes,
    /// Old blocks that nobody has.
    Blocks,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SealedLoss {
    pub kind: LossKind,
    /// The log is whole up to and with this time.
    pub from: Time,
    pub until: Time,
    /// The first missing block, and the one after the last. Zeros for [`LossKind::Writes`], unless the
    /// whole log is lost.
    pub blocks: (u64, u64),
}

impl SealedLoss {
    /// How many a row lists.
    pub const MAX_IN_ROW: usize = 16;

    pub fn took(&self, block: u64) -> bool {
        (self.blocks.0..self.blocks.1).contains(&block)
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.kind == other.kind && self.joined(other) == *self
    }

    /// Adds it to a sorted list, which then covers all that it did, and this.
    pub(super) fn merge_into(self, list: &mut Vec<Self>) {
        list.insert(list.partition_point(|it| *it < self), self);
        loop {
            let neighbours = list.windows(2).enumerate().filter(|(_, it)| it[0].kind == it[1].kind);
            match neighbours.map(|(at, it)| (it[1].from.ms_since(it[0].until), at)).min() {
                Some((apart_ms, at)) if apart_ms == 0 || list.len() > Self::MAX_IN_ROW => {
                    let next = list.remove(at + 1);
                    list[at] = list[at].joined(&next);
                }
                _ => return,
            }
        }
    }

    fn joined(&self, other: &Self) -> Self {
        Self {
            kind: self.kind,
            from: self.from.min(other.from),
            until: self.until.max(other.until),
            blocks: (self.blocks.0.min(other.blocks.0), self.blocks.1.max(other.blocks.1)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loss(kind: LossKind, from: u64, until: u64) -> SealedLoss {
        SealedLoss { kind, from: Time(from), until: Time(until), blocks: (from, until) }
    }

    #[test]
    fn a_full_list_still_covers_every_loss() {
        let kinds = [LossKind::Writes, LossKind::Blocks];
        let starts = (0..200).map(|it| it * 7_919 % 10_007);
        let all: Vec<_> = starts.map(|it| loss(kinds[it as usize % 2], it, it + it % 40)).collect();
        let mut list = Vec::new();
        for (count, new) in all.iter().enumerate() {
            new.merge_into(&mut list);
            assert!(list.len() <= SealedLoss::MAX_IN_ROW);
            assert!(all[..=count].iter().all(|one| list.iter().any(|it| it.covers(one))));
        }
    }

    #[test]
    fn only_losses_of_one_kind_that_touch_are_joined_while_there_is_room() {
        use LossKind::{Blocks, Writes};
        let mut list = Vec::new();
        for new in [loss(Writes, 7, 9), loss(Blocks, 2, 8), loss(Writes, 3, 5), loss(Writes, 1, 3)]
        {
            new.merge_into(&mut list);
        }
        assert_eq!(list, [loss(Writes, 1, 5), loss(Writes, 7, 9), loss(Blocks, 2, 8)]);
    }
}
