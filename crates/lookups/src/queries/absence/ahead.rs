//! Where a why-not will go next, by the path in a message. All its nodes are asked at once. A wrong
//! guess only costs bytes.

use inquest_log::Read;
use inquest_roster::{NodeId, Time};
use inquest_rules::{Pattern, Program, Value};
use inquest_sealed::{Scope, View};

use super::history::{History, row_of};
use super::holding::Holding;
use super::outset::matching;
use crate::{LogQuery, WhyNotQuery};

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
pub(super) fn queries_for(
    view: &View,
    scope: &Scope,
    keys: &Pattern,
    stood: Option<Time>,
) -> Read<Vec<(NodeId, LogQuery)>> {
    let (node, end) = (view.node(), view.position_after(scope.to)?);
    if !keys.is_exact() || matching(view, keys, end)?.is_some() == stood.is_some() {
        return Ok(Vec::new());
    }
    let Some(time) = stood else { return under(view, scope, keys.keys_only()) };
    let last = History::new(view, scope, end).match_at(keys, time)?;
    let last = last.and_then(|it| view.cluster.latest_program().pattern_of(&row_of(&it)?.1));
    Ok(Vec::from_iter(last.map(|it| (node, LogQuery::absence(&it, stood)))))
}

/// What holds up a key, and on through all that allows each choice there.
fn under(view: &View, scope: &Scope, key: Pattern) -> Read<Vec<(NodeId, LogQuery)>> {
    let (node, Holding { supports, grounds, .. }) =
        (view.node(), Holding::read(view, scope, &key)?);
    let sender = key.peer().filter(|_| !key.is_outgoing()).map(|peer| (peer, key.mirrored(node)));
    let below = supports.into_iter().chain(grounds.into_iter().flatten()).map(|it| (node, it));
    let below = below.chain(sender).map(|(node, key)| (node, WhyNotQuery::under(key)));
    let all = below.chain([(node, WhyNotQuery::Holding(Box::new(key)))]);
    Ok(all.map(|(node, query)| (node, query.into())).collect())
}
