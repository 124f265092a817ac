//! What a node does when its peers make its rules derive more than it can hold.
//!
//! A reset cannot be refused, yet the rules may derive too much from it: through a negated message,
//! or because a peer has built up more than one step can take back. The node then drops what its
//! other peers told it, which they will send again. It never drops an input: if the reset still does
//! not fit, it stops recording.

use inquest_log::ResetReason;
use inquest_roster::NodeId;

use super::Recorder;

/// Each step that turns out too large takes seconds.
const MAX_REFUSED_STEPS: usize = 2;

impl Recorder {
    /// The reset of the link from `peer` has been refused. Afterwards it is logged, or else nothing
    /// more is saved.
    pub(super) fn shed_for_reset(&mut self, peer: NodeId, reason: ResetReason) {
        let name = self.scribe.cluster.roster().name(peer).to_owned();
        tracing::error!("the rules derive too much from a reset of the link from {name}; shedding");
        let mut refusals = 0;
        for other in self.links.keys().copied().filter(|&it| it != peer).collect::<Vec<_>>() {
            if refusals < MAX_REFUSED_STEPS && self.scribe.engine.has_beliefs(other) {
                refusals += usize::from(self.try_reset(other, ResetReason::Restarted).is_err());
            }
        }
        self.scribe.is_overrun = self.try_reset(peer, reason).is_err();
    }

    /// The peer that has done most to fill the state, once that is nearly full. Others would be
    /// refused for want of the room that it has taken.
    pub(super) fn crowding_peer(&self) -> Option<NodeId> {
        let is_nearly_full = self.scribe.engine.weight() > self.scribe.state_bytes / 4 * 3;
        let links = is_nearly_full.then_some(&self.links)?.iter();
        let (&peer, link) = links.max_by_key(|(_, link)| link.grown_bytes)?;
        (link.grown_bytes > 0).then_some(peer)
    }

    /// Charges `peer` with what the state has gained since it weighed `before`. A route outlasts
    /// the peer that brought it, so this drifts, and is kept only while the state is over half full.
    pub(super) fn charge_growth(&mut self, peer: NodeId, before: usize) {
        let (weight, half) = (self.scribe.engine.weight(), self.scribe.state_bytes / 2);
        let link = self.links.entry(peer).or_default();
        link.grown_bytes = match weight > half {
            true => (link.grown_bytes + weight).saturating_sub(before.max(half)),
            false => 0,
        };
    }
}
