//! When a walk runs each follow-up.
//!
//! A walk meets the same nodes at hop after hop. So it finds the far end of its trail first, and
//! then asks each peer once for all that it has to confirm.

use std::collections::BTreeSet;

use inquest_check::{LogQuery, Verifier};
use inquest_roster::NodeId;
use inquest_rules::{Pattern, TableId, Value};

use crate::Family;
use crate::serve::MAX_FAMILIES;

/// After this many sequential round trips, a walk prefetches families of messages.
const DEEP_ROUND_TRIPS: u32 = 10;

type FollowUp = (NodeId, LogQuery);

#[derive(Default)]
pub(crate) struct Order {
    /// Held back until the trail has been followed to its end.
    held: Vec<FollowUp>,
    /// The message tables that the walk has met, and the families that it has prefetched.
    tables: BTreeSet<TableId>,
    families: BTreeSet<Value>,
}

/// What to do now.
#[derive(Default)]
pub(crate) struct Next {
    pub now: Vec<FollowUp>,
    pub families: Vec<(NodeId, Family)>,
}

impl Order {
    pub fn sort(&mut self, found: Vec<FollowUp>, round_trips: u32, verifier: &Verifier) -> Next {
        let mut next = Next::default();
        for (node, query) in found {
            if query.only_confirms() {
                self.held.push((node, query));
                continue;
            }
            if let Some((at, message)) = message_of(node, &query, verifier) {
                self.tables.insert(message.table());
                if round_trips >= DEEP_ROUND_TRIPS {
                    let family = self.new_family(&message, verifier);
                    next.families.extend(family.map(|family| (at, family)));
                }
            }
            next.now.push((node, query));
        }
        next
    }

    /// What was held back, for when nothing else is left to do.
    pub fn release(&mut self) -> Option<Vec<FollowUp>> {
        (!self.held.is_empty()).then(|| std::mem::take(&mut self.held))
    }

    fn new_family(&mut self, message: &Pattern, verifier: &Verifier) -> Option<Family> {
        let first_column = Family::column_of(verifier.cluster().latest_program(), message)?;
        if self.families.len() == MAX_FAMILIES || !self.families.insert(first_column.clone()) {
            return None;
        }
        let (tables, time) = (self.tables.iter().copied().collect(), verifier.question().scope.to);
        Some(Family { first_column, tables, time, is_absent: message.is_outgoing() })
    }
}

/// The message that a query on `node` is about, and where to start on its family: the receiver of
/// one that came, or the sender of one that did not.
fn message_of(node: NodeId, query: &LogQuery, verifier: &Verifier) -> Option<(NodeId, Pattern)> {
    match query {
        LogQuery::Source(received) => {
            let program = verifier.cluster().latest_program();
            Some((received.receiver, program.pattern_of(&received.message.tuple)?))
        }
        LogQuery::Absence(send) if send.is_outgoing() => Some((node, (**send).clone())),
        _ => None,
    }
}
