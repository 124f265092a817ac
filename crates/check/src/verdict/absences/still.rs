//! Why a tuple never went away: what held it up, down to inputs and to withdrawals in flight.

use inquest_roster::NodeId;
use inquest_rules::{Kind, Pattern};

use super::{MAX_IN_FLIGHT, Reason};
use crate::answer::Outcome;
use crate::verdict::graph::{Body, Graph, Id, Trust};
use crate::view::message_in;

impl Graph<'_> {
    pub(in crate::verdict) fn start_still(
        &mut self,
        node: NodeId,
        pattern: &Pattern,
    ) -> Option<()> {
        let state = self.state(node, pattern, None)?;
        if let Some(removal) = &state.removal {
            return self.happened(node, removal.position);
        }
        let root = self.add(Id::Still(node, Box::new(pattern.clone())), Body::Absence, None);
        self.root = Some(root);
        let never_held = (Reason::Stopped(Outcome::NeverHeld), root);
        self.obstacles.extend(state.held.is_empty().then_some(never_held));
        Some(())
    }

    pub(in crate::verdict) fn expand_still(&mut self, at: usize, node: NodeId, pattern: &Pattern) {
        // What holds the tuple up is shown as of the window's end. That it never went is not.
        let scope = self.question.scope;
        let from = if self.root == Some(at) { scope.from } else { scope.to };
        let trust = self.verify_span(node, pattern, from, scope.to, Some(at));
        if pattern.is_outgoing() && matches!(trust, Trust::Faulty(_)) {
            self.obstacles.push((Reason::Stopped(Outcome::NeverSent), at));
        }
        self.vertices[at].trust.lower_to(trust);
        let Some(state) = self.state(node, pattern, Some(at)) else { return };
        for support in &state.supports {
            self.still_cause(at, node, support);
        }
        for record in state.held.iter().take(MAX_IN_FLIGHT) {
            let Some(event) = record.entry.event() else { continue };
            let program = self.cluster.latest_program();
            if matches!(self.kind_of(pattern), Some(Kind::Input | Kind::Choice)) {
                self.blame(at, record.position, Reason::Holds);
            } else if message_in(record).is_some()
                && self.cluster.roster().member(event.tuple.peer()).is_some()
                && let Some(belief) = program.pattern_of_key(event.tuple.key())
            {
                self.still_cause(at, event.tuple.peer(), &belief.mirrored(node));
            }
        }
    }

    fn still_cause(&mut self, at: usize, node: NodeId, pattern: &Pattern) {
        let Some(state) = self.state(node, pattern, Some(at)) else { return };
        if !state.held.is_empty() {
            self.deeper(at, Id::Still(node, Box::new(pattern.clone())));
        } else if let Some(withdrawal) = &state.removal {
            let leaf = self.in_flight(at, node, withdrawal);
            self.obstacles.extend(leaf.map(|at| (Reason::Stopped(Outcome::SentNotReceived), at)));
        }
    }
}
