//! Prefetching by key, which is how a walk beats the depth of a long chain.
//!
//! A chain of thousands of hops is one computation, and its messages share their first column: the
//! job, the transaction, the query. Once a walk has gone deep, it asks for every message of that
//! family at once, and each node also names the peers that it shares the family with. None of this
//! is trusted, and none of it changes an answer.
//!
//! The effects of a change are prefetched in the same way, a period at a time.

use inquest_log::Read;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Kind, Obstacle, Pattern, Program, TableId, Tuple, Value};
use serde::{Deserialize, Serialize};

use inquest_check::{LogQuery, View};

/// The most queries on one node that are run in case they are needed.
const MAX_QUERIES: usize = 16_384;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Family {
    pub first_column: Value,
    /// The message tables that the walk has met.
    pub tables: Vec<TableId>,
    pub time: Time,
    pub wanted: Wanted,
}

/// Which of a family's messages the walk is after.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Wanted {
    /// Those that stood at its time.
    Standing,
    /// Those that had not been sent by then.
    Absent,
    /// Those that came or went between this time and its own.
    Since(Time),
}

/// One log's part in a family.
pub(crate) struct Members {
    pub queries: Vec<LogQuery>,
    pub peers: Vec<NodeId>,
}

impl Family {
    /// A message's first column. Where that is the whole key, as a route's prefix is, what stands
    /// under it is the whole fleet's business and no guide.
    pub(crate) fn column_of(program: &Program, message: &Pattern, wanted: Wanted) -> Option<Value> {
        let guide = if matches!(wanted, Wanted::Since(_)) { 1 } else { 2 };
        program.table(message.table())?.columns.get(guide).filter(|column| column.is_key)?;
        program.pattern_values(message).into_iter().nth(1)?
    }
}

impl Members {
    pub fn read(view: &View, family: &Family) -> Read<Self> {
        let position_by = |time: Time| view.position_after(time.min(view.head.body.closed));
        let (before, is_absent) = (position_by(family.time)?, family.wanted == Wanted::Absent);
        let program = view.cluster.latest_program();
        let (mut records, mut absences, mut peers) = (Vec::new(), Vec::new(), Vec::new());
        for table in program.tables().iter().filter(|table| table.kind == Kind::Message) {
            let given = [None, Some(family.first_column.clone())];
            let Ok(pattern) = program.pattern(table.id, &given) else { continue };
            let is_met = family.tables.contains(&table.id);
            if is_met && is_absent {
                let mut state = view.facts(before);
                let ways = program.ways(view.node(), &pattern.outgoing(), &mut state)?;
                for it in ways.into_iter().flat_map(|way| way.obstacles) {
                    if let Obstacle::Missing(lacking) = it {
                        absences.push(LogQuery::Absence(Box::new(lacking)));
                    }
                }
            }
            let beliefs = match family.wanted {
                Wanted::Since(since) => {
                    let span = position_by(since)?.min(before)..before;
                    let sends = view
                        .log
                        .changes(pattern.outgoing().prefix(), span.clone(), MAX_QUERIES)?
                        .with_cut()
                        .0;
                    peers.extend(sends.iter().map(|send| Tuple::new(&send.key, &[]).peer()));
                    view.log.changes(pattern.prefix(), span, MAX_QUERIES)?.with_cut().0
                }
                Wanted::Standing if is_met => {
                    // Otherwise each would be asked for only once its receive had been read.
                    let sends = view.log.state(pattern.outgoing().prefix(), before)?;
                    records.extend(sends.iter().map(|send| send.position));
                    view.log.state(pattern.prefix(), before)?
                }
                _ => view.log.state(pattern.prefix(), before)?,
            };
            for belief in beliefs {
                peers.push(Tuple::new(&belief.key, &[]).peer());
                records.extend((is_met && !is_absent).then_some(belief.position));
            }
        }
        records.sort_unstable_by_key(|&position| std::cmp::Reverse(position));
        let queries = records.into_iter().map(LogQuery::step).chain(absences);
        peers.sort_unstable();
        peers.dedup();
        Ok(Self { queries: queries.take(MAX_QUERIES).collect(), peers })
    }
}
