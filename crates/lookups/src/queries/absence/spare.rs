//! Which of the messages that a rule lacks are not worth following by themselves.
//!
//! Where a table rests on itself, each node that lacks a tuple lacks it from every peer, and so do
//! those. In a large fleet, a why-not follows only the way that the tuple last came. The other
//! messages are *spare*, until a trial on the fleet's inputs points to one.

use std::collections::BTreeSet;

use inquest_log::Read;
use inquest_roster::{NodeId, Roster};
use inquest_rules::{Pattern, Program};
use inquest_sealed::{Scope, View};
use itertools::Itertools;

use super::{Absence, Way, roster_at};

/// In a fleet of up to this many nodes, the peers of one path are most of it, so all are followed.
pub const SMALL_FLEET: usize = 16;

/// Whether the absence of some keys could lead through all of a large fleet.
pub fn floods(program: &Program, roster: &Roster, keys: &Pattern) -> bool {
    roster.active().nth(SMALL_FLEET).is_some() && spreads(program, keys)
}

/// Whether they can come from any distance, and the fleet's notes have what they rest on.
pub fn spreads(program: &Program, keys: &Pattern) -> bool {
    program.is_recursive(keys.table()) && program.is_noted(keys.table())
}

pub(super) fn floods_at(view: &View, scope: &Scope, keys: &Pattern) -> Read<bool> {
    Ok(view.cluster.roster().nodes.len() > SMALL_FLEET
        && floods(view.program_at_time(scope.to)?, roster_at(view, scope.to)?, keys))
}

impl Absence {
    /// Leaves out what no way needs at the end of the window, and finds the spare messages.
    pub(super) fn narrow(&mut self, node: NodeId, program: &Program) {
        // An earlier tuple may have a value more than the rules ask for, which follows from the others.
        for pattern in self.ways.iter_mut().flat_map(Way::missing_mut) {
            if !pattern.is_message()
                && !self.missing.contains(pattern)
                && let Some(needs) = program.needs(node, pattern).filter(|it| !it.is_empty())
            {
                let is_alike = |it: &&Pattern| {
                    it.keys_only() == pattern.keys_only()
                        && program.needs(node, it).as_ref() == Some(&needs)
                };
                *pattern = self.missing.iter().find(is_alike).unwrap_or(pattern).clone();
            }
        }
        let needed = BTreeSet::from_iter(self.ways.iter().flat_map(Way::missing).cloned());
        let count = self.missing.len();
        self.missing.retain(|it| needed.contains(it));
        // One with values that the rules do not ask for is an earlier message, which the search picked.
        let is_any = |it: &&Pattern| self.missing.contains(it) || it.keys_only() == **it;
        let beliefs = needed.iter().filter(|it| it.peer().is_some()).filter(is_any);
        if !beliefs.clone().map(Pattern::peer).all_equal() {
            self.spare = beliefs.cloned().collect();
        }
        // What is not followed does not vouch for this absence.
        self.needs_replay |= self.missing.len() < count || !self.spare.is_empty();
    }
}
