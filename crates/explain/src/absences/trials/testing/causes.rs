//! What would undo each kind of cause.

use inquest_log::Entry;
use inquest_proof::Body;
use inquest_roster::NodeId;
use inquest_rules::Pattern;

use super::super::super::Reason;
use super::super::super::nominees::Link;
use super::super::super::runner::{Edit, HeldBack, Remedy};
use super::super::planning::{Place, is_within};
use crate::graph::Graph;

/// A cause that can be tested.
pub(super) struct Cause {
    pub at: usize,
    pub reason: Reason,
    pub thing: Thing,
    /// The likeliest to help.
    pub first_remedy: Option<Remedy>,
    pub has_passed: bool,
}

pub(super) enum Thing {
    /// The keys of an input or a choice, or the tuples that are absent.
    Given(Place),
    /// The tuples that a condition refuses.
    Refused(Place),
    Reset(Link),
    Undelivered(HeldBack),
    NewRules,
}

impl Graph<'_> {
    pub(super) fn causes_to_test(&self) -> Vec<Cause> {
        let reasons =
            self.why_not.reasons.iter().filter(|it| !self.why_not.tests.left_out.contains(&it.2));
        let causes = reasons.filter_map(|&(reason, _, at)| {
            let thing = self.thing_of(reason, at)?;
            let first_remedy = match &thing {
                Thing::Given((node, _)) => self.undoing(reason, *node, at).map(Remedy::Edit),
                Thing::Reset(link) => Some(Remedy::Reconnect(*link)),
                Thing::Refused(_) | Thing::Undelivered(_) => None,
                Thing::NewRules => Some(Remedy::RestoreRules),
            };
            Some(Cause { at, reason, thing, first_remedy, has_passed: false })
        });
        causes.collect()
    }

    fn thing_of(&self, reason: Reason, at: usize) -> Option<Thing> {
        let (node, keys) = (self.vertices[at].id.node(), self.pattern_of(at));
        let names = self.cluster.latest_program();
        match (reason, &self.vertices[at].body) {
            (Reason::WasFalse, _) => None,
            // No trial runs an excluded node on its own inputs.
            _ if self.why_not.outset.is_some_and(|it| it.departed.contains(&node)) => None,
            (_, Body::Message { message, receiver, .. }) => {
                let sent = names.pattern_of_key(message.tuple.mirrored(*receiver).key());
                Some(Thing::Undelivered((node, sent)))
            }
            (Reason::InFlight | Reason::KeptBack, Body::Absence) => {
                let sent = keys.filter(|it| it.is_outgoing()).map(Pattern::keys_only);
                Some(Thing::Undelivered((node, sent)))
            }
            (Reason::Reset | Reason::Excluded, Body::Absence) => {
                Some(Thing::Reset((node, keys?.peer()?)))
            }
            (Reason::Condition, Body::Absence)
                if !self.is_given(keys?) && self.root != Some(at) =>
            {
                Some(Thing::Refused((node, keys?.clone())))
            }
            (_, Body::Step(step)) => match step.record.entry {
                Entry::Reset { peer, .. } => Some(Thing::Reset((node, peer))),
                Entry::Upgrade { .. } => Some(Thing::NewRules),
                _ => self.given_keys(at).map(Thing::Given),
            },
            _ => self.given_keys(at).map(Thing::Given),
        }
    }

    /// For a record, the edit that brings back what it replaced, or takes away what it holds up or blocks.
    fn undoing(&self, reason: Reason, node: NodeId, at: usize) -> Option<Edit> {
        let event = self.step_at(at)?.record.entry.event()?;
        let is_taken = event.present
            && matches!(reason, Reason::Holds | Reason::Blocked | Reason::Unreachable);
        let to = self.vertices[at].before.filter(|_| !is_taken).cloned();
        (event.present || to.is_some()).then(|| Edit { node, key: event.tuple.key_only(), to })
    }
}

impl Cause {
    pub fn is_undone_by(&self, remedy: &Remedy) -> bool {
        match (&self.thing, remedy) {
            (Thing::Given(place), Remedy::Edit(edit)) => is_within(edit, place),
            (Thing::Reset(own), Remedy::Reconnect(link)) => own == link,
            (Thing::Reset(link), Remedy::Deliver(edit)) => *link == (edit.node, edit.key.peer()),
            (Thing::Undelivered((sender, sent)), Remedy::Deliver(Edit { node, key, .. })) => {
                key.peer() == *sender
                    && sent.as_ref().is_none_or(|it| it.matches_key(key.mirrored(*node).key()))
            }
            // It is held up by that.
            (Thing::Undelivered((sender, Some(sent))), &Remedy::Reconnect(link)) => {
                sent.peer().map(|receiver| (receiver, *sender)) == Some(link)
            }
            (Thing::NewRules, Remedy::RestoreRules) => true,
            _ => false,
        }
    }
}
