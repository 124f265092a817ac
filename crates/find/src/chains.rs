//! Prefetching for effects that form a long chain with no key in common, such as a token that is passed to and fro.
//!
//! A walk that keeps coming back to a node asks it for the table's next receives, for several times as long as
//! the chain has lasted. The node gives none if they come much faster than the chain's own, since they are then
//! mostly of something else. None of this is trusted, and none of it changes an answer.

use foldhash::HashMap;
use inquest_check::{LogQuery, Window};
use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, TableId};

/// So many visits to a node give the chain's pace there.
const VISITS: u64 = 8;
/// It looks this many times as far ahead as the chain has lasted, but for no more than so many receives.
const AHEAD: u64 = 4;
const MAX_RECEIVES: u64 = 16_384;
/// By how many times the table may be busier than the chain.
const SLACK: u64 = 3;

#[derive(Default)]
pub(crate) struct Chains(HashMap<(NodeId, TableId), Visits>);

struct Visits {
    first: Time,
    /// Up to when it has prefetched.
    covered: Time,
    /// When each of the messages since then was sent.
    later: Vec<Time>,
}

impl Chains {
    /// The walk comes to a node for a message that was `sent` then. Gives what to prefetch of its `table`.
    pub fn visit(
        &mut self,
        node: NodeId,
        table: Pattern,
        sent: Time,
        end: Time,
    ) -> Option<LogQuery> {
        let new = || Visits { first: sent, covered: sent, later: Vec::new() };
        let Visits { first, covered, later } =
            self.0.entry((node, table.table())).or_insert_with(new);
        if sent <= later.last().copied().unwrap_or(*covered) {
            return None;
        }
        later.push(sent);
        let took = sent.ms_since(later[0]);
        (later.len() as u64 > VISITS).then(|| {
            let most = (AHEAD.saturating_mul(sent.ms_since(*first)).saturating_mul(SLACK * VISITS)
                / took)
                .min(MAX_RECEIVES);
            *covered =
                sent.plus_ms(most.saturating_mul(took) / (SLACK * VISITS)).min(end).max(sent);
            later.clear();
            LogQuery::Receives(
                Box::new(Window { keys: table, from: sent, to: *covered }),
                most as u32,
            )
        })
    }
}
