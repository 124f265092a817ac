//! The quick way to hold a step against its peers: do both ends of each link say the same?
//!
//! This can only pass a step. Anything else goes to `confront`, which reads both logs.

use foldhash::HashSet;
use inquest_log::Message;
use inquest_roster::{NodeId, Position};

use super::graph::Graph;
use super::records::Named;
use crate::queries::{Finding, Heard, Scrutinised};
use crate::{LogQuery, Received, Task};

impl<'w> Graph<'w> {
    /// Whether a quick look passes: nothing is amiss, and every peer agrees. None if a peer has
    /// yet to be asked.
    pub fn passes(&mut self, node: NodeId, checked: &'w Scrutinised) -> Option<bool> {
        let mut passes = Some(checked.offence.is_none() && !checked.doubtful);
        for heard in &checked.heard {
            passes = passes.zip(self.confirms(node, heard)).map(|(so_far, this)| so_far && this);
        }
        passes
    }

    /// The part of a thorough look that the quick one left open. A peer that confirmed the node's
    /// word need not be asked again, where the node's log bears that word out.
    pub fn unconfirmed(
        &mut self,
        node: NodeId,
        quick: &'w Scrutinised,
        thorough: &'w Scrutinised,
    ) -> Vec<&'w Heard> {
        let gist = |heard: &'w Heard| (&heard.pattern, &heard.beliefs, heard.relied_on);
        let trusted = quick.heard.iter().filter(|_| !quick.doubtful && !thorough.doubtful);
        let confirmed: HashSet<_> =
            trusted.filter(|heard| self.confirms(node, heard) == Some(true)).map(gist).collect();
        thorough.heard.iter().filter(|heard| !confirmed.contains(&gist(heard))).collect()
    }

    fn confirms(&mut self, node: NodeId, heard: &Heard) -> Option<bool> {
        let stood =
            heard.sole_cause().map_or(Some(false), |belief| self.stood(node, heard, belief));
        Some(stood? || self.agrees(node, heard)?)
    }

    /// Whether the sender's own record of a belief shows that it stood.
    fn stood(&mut self, node: NodeId, heard: &Heard, belief: &Message) -> Option<bool> {
        let named = self.named_send(&Received { receiver: node, message: belief.clone() })?;
        Some(matches!(named, Ok(Named::Send(send)) if heard.time < send.stood_before))
    }

    /// Whether the beliefs are what the peer says that it had sent. Only the node's own log can
    /// show that a message was still on its way: its word would also cover one that it ignored.
    fn agrees(&mut self, node: NodeId, heard: &Heard) -> Option<bool> {
        let Ok(Finding::Told(told)) = self.find(heard.peer, &Task::Query(heard.question(node)))?
        else {
            return Some(false);
        };
        if !told.is_open(heard.believed()) {
            return Some(told.gives(&heard.beliefs, Position::MAX));
        }
        let reached = LogQuery::Reached { peer: heard.peer, before: heard.before };
        let Ok(Finding::Reached(cursor)) = self.find(node, &Task::Query(reached))? else {
            return Some(false);
        };
        Some(told.gives(&heard.beliefs, cursor.map_or(0, |cursor| cursor.until)))
    }
}
