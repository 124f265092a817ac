//! Why-not beside nodes that are [cut off](crate::verdict::cut_offs), in a fleet that is small enough for
//! every peer to be followed. The notes then say whether such a peer is worth following, as they
//! do for all peers in a large fleet.

use inquest_lookups::{Finding, LogQuery, TrailFinding, TrailQuery, spreads};
use inquest_roster::{NodeId, Roster};
use inquest_rules::Pattern;
use inquest_sealed::Scope;

use crate::graph::Graph;

impl<'w> Graph<'w> {
    /// The roster of a node, if a node is cut off and the fleet's notes have what some keys rest on.
    pub(super) fn fleet_with_cut_offs(
        &mut self,
        node: NodeId,
        keys: &Pattern,
    ) -> Option<&'w Roster> {
        let mut cut_off = self.seal.cut_off_at(self.question.scope.to);
        cut_off.find(|&(node, _)| self.cut_off_since(node).is_some())?;
        self.fleet_with_notes(node, keys)
    }

    fn fleet_with_notes(&mut self, node: NodeId, keys: &Pattern) -> Option<&'w Roster> {
        let roster = self.roster_of(node)?;
        spreads(self.cluster.program(roster.version)?, keys).then_some(roster)
    }

    /// Whether a sender of the message that `under` lacks is cut off, and the asked tuple would be absent even if all
    /// such nodes were heard again. True also while a finding is wanted.
    pub(super) fn does_without(&mut self, sender: NodeId, under: usize) -> bool {
        let wanted = self.wanted.len();
        if self.cut_off_since(sender).is_none() {
            return false;
        }
        let is_absent = self.is_absent_with_all_heard(|it, node| it.cut_off_since(node).is_some());
        let is_idle = is_absent == Some(true) && self.may_have_heard(sender, under) == Some(false);
        (is_idle || self.wanted.len() > wanted) && self.spares(sender, Some(under))
    }

    /// Whether a sender is unsealed, and the answer may do without it once it is cut off, or back from that.
    pub(super) fn may_do_without(&mut self, sender: NodeId) -> bool {
        let to = self.question.scope.to;
        let is_silent = |it: &Self, node| it.noted_until(node) < to;
        is_silent(self, sender)
            && self.cut_off_since(sender).is_none()
            && !self.is_out(sender)
            && self.is_absent_with_all_heard(is_silent) == Some(true)
    }

    /// Whether a sender that the notaries did not hear may have been in touch with the node of `under`. That is so
    /// if its session was alive, or if the node was cut off as well and has not given it up.
    fn may_have_heard(&mut self, sender: NodeId, under: usize) -> Option<bool> {
        let (node, Scope { from, to, .. }) = (self.vertices[under].id.node(), self.question.scope);
        let replay = LogQuery::interval(&self.pattern_of(under)?.with_peer(sender), from, to);
        let Finding::Replay(replay) = self.query(node, replay, Some(under))? else { return None };
        let mut sessions = replay.beliefs.iter().flat_map(|it| &it.sessions);
        if sessions.any(|[_, last]| last.link.is_some()) {
            return Some(true);
        } else if self.seal.cut_off_since(node, to).is_none() {
            return Some(false);
        }
        let given_up = self.trail_query(node, TrailQuery::GivenUp(sender, to), Some(under))?;
        Some(matches!(given_up, TrailFinding::Record(None)))
    }

    fn is_absent_with_all_heard(
        &mut self,
        is_silent: impl Fn(&Self, NodeId) -> bool,
    ) -> Option<bool> {
        let root = self.root.filter(|_| !self.floods() && !self.is_about_staying())?;
        let (node, asked) = (self.vertices[root].id.node(), self.pattern_of(root)?.clone());
        let roster = self.fleet_with_notes(node, &asked)?;
        let (fleet, mut model) = self.load_fleet(roster, &asked)?;
        for (receiver, sender) in fleet.severed().filter(|it| is_silent(self, it.1)) {
            model.set_session(receiver, sender, true);
        }
        model.settle(&mut (self.verifier.max_tried as u64)).ok()?;
        let is_known = fleet.unknown().all(|it| is_silent(self, it.0));
        Some(is_known && model.select(node, &asked).next().is_none())
    }
}
