//! Prefetching by key, which is how a walk beats the depth of a long chain.
//!
//! A chain of thousands of hops is one computation, and its messages share their first column: the
//! job, the transaction, the query. Once a walk has gone deep, it asks for every message of that
//! family at once, and each node also names the peers that it shares the family with. None of this
//! is trusted, and none of it changes an answer.

use inquest_log::Read;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Kind, Obstacle, Pattern, Program, TableId, Tuple, Value};
use serde::{Deserialize, Serialize};

use inquest_check::{LogQuery, View};

/// The most queries on one node that are run in case they are needed.
const MAX_QUERIES: usize = 8192;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Family {
    pub first_column: Value,
    /// The message tables that the walk has met.
    pub tables: Vec<TableId>,
    pub time: Time,
    /// Whether the walk is after the messages that were not sent.
    pub is_absent: bool,
}

/// One log's part in a family.
pub(crate) struct Members {
    pub queries: Vec<LogQuery>,
    pub peers: Vec<NodeId>,
}

impl Family {
    /// A message's first column, if more key columns follow. Where that column is the whole key, as
    /// a route's prefix is, its family is the whole fleet's business and no guide.
    pub(crate) fn column_of(program: &Program, message: &Pattern) -> Option<Value> {
        program.table(message.table())?.columns.get(2).filter(|second| second.is_key)?;
        program.pattern_values(message).into_iter().nth(1)?
    }
}

impl Members {
    pub fn read(view: &View, family: &Family) -> Read<Self> {
        let before = view.position_after(family.time)?;
        let program = view.cluster.latest_program();
        let (mut receives, mut absences, mut peers) = (Vec::new(), Vec::new(), Vec::new());
        for table in program.tables().iter().filter(|table| table.kind == Kind::Message) {
            let given = [None, Some(family.first_column.clone())];
            let Ok(pattern) = program.pattern(table.id, &given) else { continue };
            let is_met = family.tables.contains(&table.id);
            if is_met && family.is_absent {
                let mut state = view.facts(before);
                for it in
                    program.furthest_obstacles(view.node(), &pattern.outgoing(), &mut state)?
                {
                    if let Obstacle::Missing(lacking) = it {
                        absences.push(LogQuery::Absence(Box::new(lacking)));
                    }
                }
            }
            for belief in view.log.state(&pattern.prefix(), before)? {
                peers.push(Tuple::new(&belief.key, &[]).peer());
                receives.extend((is_met && !family.is_absent).then_some(belief.position));
            }
        }
        receives.sort_unstable_by_key(|&position| std::cmp::Reverse(position));
        let queries = receives.into_iter().map(LogQuery::step).chain(absences);
        peers.sort_unstable();
        peers.dedup();
        Ok(Self { queries: queries.take(MAX_QUERIES).collect(), peers })
    }
}
