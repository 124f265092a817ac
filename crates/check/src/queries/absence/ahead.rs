//! Where a why-not will go next, by the path in a message. All its nodes are asked at once. A wrong
//! guess only costs bytes.

use inquest_log::Read;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, Program, Value};

use super::history::{History, row_of};
use super::outset::matching;
use crate::{LogQuery, Scope, View, WhyNotQuery};

/// The most hops of one path that are asked at a time.
const MAX_HOPS: usize = 16;

/// For each node on the path in a belief after its sender, a query about the send with its part of that path.
pub(super) fn along(
    program: &Program,
    belief: &Pattern,
    stood: Option<Time>,
) -> Vec<(NodeId, LogQuery)> {
    let mut values = program.pattern_values(belief).into_iter().enumerate();
    let path = values.find_map(|(column, value)| match value? {
        Value::Path(path) if path.first().copied() == belief.peer() => Some((column, path)),
        _ => None,
    });
    let Some((column, path)) = path else { return Vec::new() };
    let mut values = program.pattern_values(&belief.keys_only());
    let sends = (1..path.len().min(MAX_HOPS)).filter_map(|hop| {
        values[column] = Some(Value::Path(path[hop..].to_vec()));
        let send = Box::new(program.pattern(belief.table(), &values).ok()?.mirrored(path[hop - 1]));
        Some((path[hop], WhyNotQuery::Ahead { send, stood }.into()))
    });
    sends.collect()
}

/// None if the guess was wrong.
pub(super) fn query_for(
    view: &View,
    scope: &Scope,
    send: &Pattern,
    stood: Option<Time>,
) -> Read<Option<LogQuery>> {
    let end = view.position_after(scope.to)?;
    if !send.is_exact() || matching(view, send, end)?.is_some() == stood.is_some() {
        return Ok(None);
    }
    let Some(time) = stood else {
        return Ok(Some(WhyNotQuery::Holding(Box::new(send.keys_only())).into()));
    };
    let last = History::new(view, scope, end).match_at(send, time)?;
    let last = last.and_then(|it| view.cluster.latest_program().pattern_of(&row_of(&it)?.1));
    Ok(last.map(|it| LogQuery::absence(&it, stood)))
}
