//! Prefetching by key, which is how a walk beats the depth of a long chain.
//!
//! A chain of thousands of hops is one computation, and its messages share their first column: the
//! job, the transaction, the query. Once a walk has gone deep, it asks for every message of that
//! family at once, and each node also names the peers that it shares the family with. None of this
//! is trusted, and none of it changes an answer.

use inquest_log::Read;
use inquest_roster::{NodeId, Position, Time};
use inquest_rules::{Kind, Program, TableId, Tuple, Value};
use serde::{Deserialize, Serialize};

use inquest_check::View;

/// The most receives of one node that are fetched in case they are needed.
const MAX_RECEIVES: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Family {
    pub first_column: Value,
    /// The message tables that the walk has met.
    pub tables: Vec<TableId>,
    pub time: Time,
}

/// One log's part in a family.
pub(crate) struct Members {
    pub receives: Vec<Position>,
    pub peers: Vec<NodeId>,
}

impl Family {
    /// Whether a message has more key columns after its first. Where that column is the whole key,
    /// as a route's prefix is, its family is the whole fleet's business and no guide.
    pub(crate) fn includes(program: &Program, message: &Tuple) -> bool {
        let second = program.table(message.table()).and_then(|table| table.columns.get(2));
        second.is_some_and(|column| column.is_key)
    }

    pub(crate) fn column_of(program: &Program, message: &Tuple) -> Option<Value> {
        program.values(message).into_iter().nth(1)?
    }
}

impl Members {
    pub fn read(view: &View, family: &Family) -> Read<Self> {
        let before = view.position_after(family.time)?;
        let program = view.cluster.latest_program();
        let (mut receives, mut peers) = (Vec::new(), Vec::new());
        for table in program.tables().iter().filter(|table| table.kind == Kind::Message) {
            let given = [None, Some(family.first_column.clone())];
            let Ok(pattern) = program.pattern(table.id, &given) else { continue };
            for belief in view.log.state(&pattern.prefix(), before)? {
                peers.push(Tuple::new(&belief.key, &[]).peer());
                receives.extend(family.tables.contains(&table.id).then_some(belief.position));
            }
        }
        receives.sort_unstable_by_key(|&position| std::cmp::Reverse(position));
        receives.truncate(MAX_RECEIVES);
        peers.sort_unstable();
        peers.dedup();
        Ok(Self { receives, peers })
    }
}
