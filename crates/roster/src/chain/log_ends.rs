//! What the root key has noted of the logs of nodes that were taken out.
//!
//! No head of such a node is sealed. Yet its row can shrink in a rollback of the notaries, and grow by
//! what it had not sealed once it is let back in. Neither the seal nor the log shows that.

use super::{Format, Rosters, Version};
use crate::{NodeId, NotedHead, Time};

impl Rosters {
    /// A time up to which the node's log has been sealed, if a version has noted one.
    pub fn once_sealed(&self, node: NodeId) -> Option<Time> {
        self.versions.iter().filter_map(|version| version.log_end(node)).max()
    }

    /// Every head of the node's log that a version has noted, and when it closed. The earliest comes first.
    pub fn noted_heads(&self, node: NodeId) -> impl DoubleEndedIterator<Item = (NotedHead, Time)> {
        let notes = self.versions.iter().flat_map(|it| &it.notes.log_ends);
        notes.filter_map(move |&(it, end, head)| Some((head.filter(|_| it == node)?, end)))
    }

    /// How far the node's log was sealed as `version` was signed, if that version says so.
    pub fn noted_end(&self, node: NodeId, version: u32) -> Option<Time> {
        self.versions.get(version as usize)?.log_end(node)
    }

    /// Whether there is such a version, and it does not have the node as active.
    pub fn excludes(&self, node: NodeId, version: u32) -> bool {
        self.version(version).is_some_and(|it| !it.is_active(node))
    }

    /// Whether the node, which a log or head has under `earlier`, has been out and is back by `later`.
    pub fn readmits(&self, node: NodeId, earlier: u32, later: u32) -> bool {
        self.version(later).is_some_and(|it| it.is_active(node))
            && (earlier..later).any(|version| self.excludes(node, version))
    }

    /// Whether there is such a version, and neither it nor a later one has the node as active.
    pub fn is_excluded_since(&self, node: NodeId, version: u32) -> bool {
        let mut since = self.versions.iter().skip(version as usize).peekable();
        since.peek().is_some() && since.all(|it| !it.roster.is_active(node))
    }

    /// Where the node's log ended while `version` excluded it, if it has been let back in since.
    /// An end before one that was noted earlier comes from notaries that had lost the row, and is void.
    pub fn end_before_return(&self, node: NodeId, version: u32) -> Option<Time> {
        let (back, once_sealed) = self.return_after(node, version)?;
        back.log_end(node).filter(|&end| end >= once_sealed)
    }

    /// The version that has let the node back in, if it had a place for that end and lacks it. With it,
    /// a time that the end is not before.
    pub fn return_without_end(&self, node: NodeId, version: u32) -> Option<(u32, Time)> {
        let (back, once_sealed) = self.return_after(node, version)?;
        let lacks_end =
            back.format > Format::First && self.end_before_return(node, version).is_none();
        lacks_end.then_some((back.roster.version, once_sealed))
    }

    /// If `version` excludes the node, the next one that does not, and the latest end noted before that.
    fn return_after(&self, node: NodeId, version: u32) -> Option<(&Version, Time)> {
        let mut since = self.versions.iter().skip(version as usize);
        since.next().filter(|it| !it.roster.is_active(node))?;
        let back = since.find(|it| it.roster.is_active(node))?;
        let earlier = self.versions.iter().take(back.roster.version as usize);
        Some((back, earlier.filter_map(|it| it.log_end(node)).max().unwrap_or_default()))
    }
}

impl Version {
    fn log_end(&self, node: NodeId) -> Option<Time> {
        self.notes.log_ends.iter().find(|(it, ..)| *it == node).map(|&(_, end, _)| end)
    }
}
