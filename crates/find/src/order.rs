//! When a walk runs each follow-up.
//!
//! A walk meets the same nodes at hop after hop. So it finds the far end of its trail first, and
//! then asks each peer once for all that it has to confirm.

use std::collections::BTreeMap;

use inquest_check::{LogQuery, Task, Verifier};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, TableId, Value};

use crate::chains::Chains;
use crate::family::{Family, Wanted};
use crate::serve::MAX_FAMILIES;

/// After this many sequential round trips, a walk prefetches families of messages.
const DEEP_ROUND_TRIPS: u32 = 10;
/// Sooner for effects, of which a family is a better guess.
const DEEP_EFFECTS_ROUND_TRIPS: u32 = 6;
/// Effects are prefetched for this many times as long as they have lasted, and at least so long.
const AHEAD: u64 = 4;
const MIN_AHEAD_MS: u64 = 2_000;
/// A log that leads on to no more messages than this may be a link of a chain.
const NARROW: usize = 4;

type FollowUp = (NodeId, LogQuery);

#[derive(Default)]
pub(crate) struct Order {
    /// Held back until the trail has been followed to its end.
    held: Vec<FollowUp>,
    /// How often the walk has met each message table.
    tables: BTreeMap<TableId, usize>,
    /// How many families it has prefetched, and up to what time under each first column.
    families: usize,
    covered: BTreeMap<Value, Time>,
    /// When the first of the effects left its node.
    first_sent: Option<Time>,
    chains: Chains,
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
        let is_narrow =
            found.iter().filter(|it| matches!(it.1, LogQuery::Arrival { .. })).count() <= NARROW;
        for (node, query) in found {
            if query.only_confirms() {
                self.held.extend((!is_needless(node, &query, verifier)).then_some((node, query)));
                continue;
            }
            if let Some(met) = Met::by(node, &query, verifier) {
                *self.tables.entry(met.message.table()).or_default() += 1;
                let mut deep = DEEP_ROUND_TRIPS;
                if let Wanted::Since(sent) = met.wanted {
                    self.first_sent.get_or_insert(sent);
                    deep = DEEP_EFFECTS_ROUND_TRIPS;
                }
                if round_trips >= deep {
                    let family = self.new_family(&met, verifier);
                    next.families.extend(family.map(|family| (met.at, family)));
                }
                if is_narrow {
                    next.now.extend(self.rest_of_chain(&met, verifier).map(|it| (met.at, it)));
                }
            }
            next.now.push((node, query));
        }
        next
    }

    /// A search for an offence replays a long span, and leads to no vertex. The trail and all confirmations would
    /// wait for it, so it goes with the confirmations. True if the task is such a search.
    pub fn hold_if_long(&mut self, node: NodeId, task: &Task) -> bool {
        let Task::Query(query @ LogQuery::OffenceIn(_)) = task else { return false };
        self.held.push((node, query.clone()));
        true
    }

    pub fn holds_any(&self) -> bool {
        !self.held.is_empty()
    }

    /// What was held back, for when nothing else is left to do.
    pub fn release(&mut self) -> Option<Vec<FollowUp>> {
        (!self.held.is_empty()).then(|| std::mem::take(&mut self.held))
    }

    /// For effects that no family covers.
    fn rest_of_chain(&mut self, met: &Met, verifier: &Verifier) -> Option<LogQuery> {
        let (Wanted::Since(sent), program) = (met.wanted, verifier.cluster().latest_program())
        else {
            return None;
        };
        let column = Family::column_of(program, &met.message, met.wanted);
        if column.and_then(|it| self.covered.get(&it)).is_some() {
            return None;
        }
        let table = program.pattern(met.message.table(), &[]).ok()?;
        self.chains.visit(met.at, table, sent, verifier.question().scope.to)
    }

    fn new_family(&mut self, met: &Met, verifier: &Verifier) -> Option<Family> {
        let program = verifier.cluster().latest_program();
        let first_column = Family::column_of(program, &met.message, met.wanted)?;
        let (covered, mut time) = (self.covered.get(&first_column), verifier.question().scope.to);
        let needed = if let Wanted::Since(sent) = met.wanted { sent } else { time };
        if self.families == MAX_FAMILIES || covered.is_some_and(|&until| needed <= until) {
            return None;
        }
        // Later changes under the same column may have other causes, so look only so far ahead.
        if let Some(first) = self.first_sent {
            time = time.min(needed.plus_ms(MIN_AHEAD_MS.max(AHEAD * needed.ms_since(first))));
        }
        self.families += 1;
        self.covered.insert(first_column.clone(), time);
        // One that was met once is how the walk came in, and no part of the chain.
        let recurs =
            |&(&table, &times): &(&TableId, &usize)| times > 1 || table == met.message.table();
        let tables = self.tables.iter().filter(recurs).map(|(&table, _)| table).collect();
        Some(Family { first_column, tables, time, wanted: met.wanted })
    }
}

/// Whether it would only confirm that a peer sent nothing, long after that fell silent.
fn is_needless(peer: NodeId, query: &LogQuery, verifier: &Verifier) -> bool {
    match *query {
        LogQuery::Told(ref sends) => verifier.was_silent(peer, sends.window.from),
        LogQuery::Sent { held: None, time, .. } => verifier.was_silent(peer, time),
        _ => false,
    }
}

/// A message that a query is about.
struct Met {
    /// Where to start on its family: the receiver, or the sender of one that did not come.
    at: NodeId,
    message: Pattern,
    wanted: Wanted,
}

impl Met {
    fn by(node: NodeId, query: &LogQuery, verifier: &Verifier) -> Option<Self> {
        let program = verifier.cluster().latest_program();
        let (at, message, wanted) = match query {
            LogQuery::Source(it) => {
                (it.receiver, program.pattern_of(&it.message.tuple)?, Wanted::Standing)
            }
            LogQuery::Absence(send) if send.is_outgoing() => {
                (node, (**send).clone(), Wanted::Absent)
            }
            LogQuery::Arrival { message, time } => {
                (node, program.pattern_of(&message.tuple)?, Wanted::Since(*time))
            }
            _ => return None,
        };
        Some(Self { at, message, wanted })
    }
}
